#!/usr/bin/env bash
# Ledgers a and b are in format 4, and a's storage is down. INV-7 (root a) and INV-8 (root b) each move 100 from a to b. Then a
# loses every folder and goes on by a cut, which b accepts after its switch to format 5. Neither deal is named as split, b says that
# INV-8 is applied everywhere, and INV-7, sent again, credits b a second time. CONTROL=1: both ledgers are in format 5 throughout.
[ -n "${CONTROL:-}" ] || FORMAT=4
CALLTREE=${1:+$(realpath "$1")}
source "$(dirname "$0")/cuts.inc"
step() { run "$@"; }
balance() { "$calltree" read "$1" --as auditor --json --timeout 30s | grep -o '"value":[0-9]*' | cut -d: -f2; }

found a b
cat >bank.star <<'END'
def start(ctx):
    for account in ["payer", "seven", "eight"]:
        ctx.open(account)
    ctx.credit("payer", 1000)
def take(ctx):
    ctx.debit("payer", 100)
def give(ctx):
    ctx.credit("seven", 100)
def pay(ctx):
    ctx.debit("payer", 100)
    ctx.call("b/bank.give", {})
def collect(ctx):
    ctx.credit("eight", 100)
    ctx.call("a/bank.take", {})
method(start, takes = {}, any_member = True)
method(pay, takes = {}, any_member = True)
method(collect, takes = {}, any_member = True)
method(take, takes = {}, called_by = ["b/bank"])
method(give, takes = {}, called_by = ["a/bank"])
END
decree contract bank --source bank.star
for l in a b; do run call $l/bank.start --as bob; done
await_shipment a
storage_fails
run call a/bank.pay --as bob --id INV-7 --receipt 7.receipt
run call b/bank.collect --as bob --id INV-8 --receipt 8.receipt
until=$((SECONDS + 30))
until [ "$(balance a/bank/payer) $(balance b/bank/seven) $(balance b/bank/eight)" = "800 100 100" ]; do
  ((SECONDS < until)) || give_up "the deals were not applied"
  sleep 1
done
sleep 2

all=($(folders a))
crash "${all[@]}"
wipe "${all[@]}"
storage_returns
run recover "${all[@]}" --cut a.cut
start "${all[@]}"
run accept a.cut --none
if [ -n "${FORMAT:-}" ]; then
  mkdir switch
  run propose format b --as auditor --out switch/b.proposal
  approve switch
  run enact switch/b.proposal
fi
decree cut a.cut && confirm
says health --as auditor --wait 60s; cat out
run call a/t.go '{"path": ["b"]}' --as bob

says status b INV-8 --as bob; eight=$?; echo "status of INV-8 exits with $eight: $(cat out)"
says call a/bank.pay --as bob --id INV-7; seven=$?; echo "INV-7, sent again, exits with $seven: $(cat out)"
run call a/t.go '{"path": ["b"]}' --as bob
sleep 2
payer=$(balance a/bank/payer) paid=$(balance b/bank/seven)
[ -n "$payer" ] && [ -n "$paid" ] || give_up "the balances cannot be read"
((paid <= 100)) || fault "INV-7 of 100 has paid $paid on b. In all, b was credited $((paid + $(balance b/bank/eight))) and a debited $((1000 - payer)). status of the split INV-8 exits with $eight"
((eight != 0 || payer == 800)) || fault "status of INV-8 exits with 0, though its debit on a is lost"
echo "ok: INV-7 paid once (sent again, it exits with $seven), and status of INV-8 exits with $eight"
