#!/usr/bin/env bash
# An invoice is rejected, and then paid under a second id. A cut of its root loses both, and the payee's ledger keeps the payment.
# A member who gives `accept` what batch has printed, and sends both files again, must pay only once. CONTROL=1: there is no cut.
CALLTREE=${1:-} SEATS=${SEATS:-4}
source "$(dirname "$0")/cuts.inc"

found a b
cat >till.star <<'END'
def deposit(ctx, n):
    ctx.open("till")
    ctx.credit("till", n)
def settle(ctx, n):
    ctx.debit("till", n)
    ctx.call("b/till.deposit", {"n": n})
method(deposit, takes = {"n": int}, any_member = True, called_by = ["a/till"])
method(settle, takes = {"n": int}, any_member = True)
END
decree contract till --source till.star
deposit() { run call a/till.deposit "{\"n\": $1}" --as bob --id "deposit-$1"; }
send() { "$calltree" batch "$1.jsonl" --method a/till.settle --rows 1 --name "a/bob/$1" >>printed 2>out; }
for id in INV-1 INV-1b; do echo "{\"id\": \"$id\", \"args\": {\"n\": 1500}}" >$id.jsonl; done
deposit 1000
await_shipment a
storage_fails
send INV-1
(($? == 3)) || give_up "the first line was not rejected: $(cat out)"
deposit 2000
send INV-1b || give_up "the second line did not commit: $(cat out)"
crash $(folders a)
storage_returns
if [[ -z ${CONTROL:-} ]]; then
  wipe $(folders a)
  run recover $(folders a) --cut a.cut
fi
start $(folders a)
if [[ -z ${CONTROL:-} ]]; then
  run accept a.cut --outcomes printed
  decree cut a.cut && confirm
fi
run health --as auditor --wait 90s
deposit 2000
send INV-1
(($? == 3)) || fault "the rejected line now says: $(tail -n 1 printed) $(cat out)"
send INV-1b
run read b/till/till --as auditor
grep -qw 1500 out || fault "an invoice of 1500 has paid $(cat out)"
echo "ok: the invoice has paid once"
