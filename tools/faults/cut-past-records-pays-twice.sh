#!/usr/bin/env bash
# Ledgers a and b are in format 4, on the binary of 397c831 ($2), and keep no records. INV-7 (root a) and INV-8 (root b) each move 100
# from a to b. Then a loses every folder and goes on by a cut, which b accepts after its switch. INV-7, sent again, must not credit b a
# second time, and b must not say that INV-8 is applied everywhere.
source "$(dirname "$0")/unfit.inc"
balance() { "$calltree" read "$1" --as auditor --json --timeout 30s | grep -o '"value":[0-9]*' | cut -d: -f2; }

up --ledgers a,b --members bob --scheme ed25519 --from "$old" --format 4
by_old deploy a b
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
for l in a b; do by_old run devnet deploy $l bank.star; done
for l in a b; do run call $l/bank.start --as bob; done
run devnet stop a 6
run validator backup net/validators/a-v6 a.tar.gz
run call a/bank.pay --as bob --id INV-7 --receipt 7.receipt
run call b/bank.collect --as bob --id INV-8 --receipt 8.receipt
until=$((SECONDS + 30))
until [ "$(balance a/bank/payer) $(balance b/bank/seven) $(balance b/bank/eight)" = "800 100 100" ]; do
  ((SECONDS < until)) || give_up "the deals were not applied"
  sleep 1
done
sleep 2

run devnet kill a all
wipe net/validators/a-v?
run recover net/validators/a-v? --from a.tar.gz --cut a.cut
upgrade a
run accept a.cut --none
accept_after_switch b a.cut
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
