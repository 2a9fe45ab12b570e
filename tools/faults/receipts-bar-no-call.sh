#!/usr/bin/env bash
# A cut loses a withdrawal and a rejection, whose receipts are given to recover. Neither call may run afterwards, though nobody
# repeats anything. CONTROL=1: the cut keeps both.
SEATS=${SEATS:-4} CALLTREE=${1:-${CALLTREE:-}}
source "$(dirname "$0")/cuts.inc"

found a b
run call a/t.fund --as bob
run call a/t.spend --as bob
run prepare a/t.go '{"path": ["b"]}' --signers bob,auditor --id sale --out sale.call
run sign sale.call --as bob,auditor
await_shipment a
[ -n "${CONTROL:-}" ] || storage_fails
run withdraw sale.call --as auditor --receipt withdrawn.json
says call a/t.spend --as bob --id INV-1 --receipt rejected.json
(($? == 3)) || give_up "the call was not rejected: $(cat out)"
[ -z "${CONTROL:-}" ] || await_shipment a
crash $(folders a)
wipe $(folders a)
[ -n "${CONTROL:-}" ] || storage_returns
receipts=(--receipts withdrawn.json --receipts rejected.json)
if [ -z "${CONTROL:-}" ]; then
  says recover a0 --cut partial.cut --receipts withdrawn.json
  says recover a1 --from storage --cut partial.cut "${receipts[@]}"
  grep -q 'does not bar' out || partial="a signer with more receipts has signed: $(tail -n 2 out)"
fi
run recover $(folders a) --cut a.cut "${receipts[@]}"
start $(folders a)
reopen a.cut
run call a/t.fund --as bob
says submit sale.call --as bob
(($? == 3)) || fault "of the withdrawn draft, submit says: $(cat out)"
says call a/t.spend --as bob --id INV-1
(($? == 3)) || fault "of the rejected call, call says: $(cat out)"
[ -z "${partial:-}" ] || fault "$partial"
echo "ok: both stay rejected"
