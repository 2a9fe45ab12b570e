#!/usr/bin/env bash
# A cut loses a withdrawal and a rejection, whose receipts are given to accept. Neither call may run afterwards, even if it is
# signed again. CONTROL=1: the cut keeps both.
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
run recover $(folders a) --cut a.cut
start $(folders a)
step accept a.cut --outcomes withdrawn.json rejected.json
reopen a.cut
run call a/t.fund --as bob
says submit sale.call --as bob
(($? == 3)) || fault "of the withdrawn draft, submit says: $(cat out)"
says call a/t.spend --as bob --id INV-1
(($? == 3)) || fault "of the rejected call, call says: $(cat out)"
says call a/t.go '{"path": ["b"]}' --as bob,auditor --id sale
(($? == 3)) || fault "of the withdrawn draft, signed afresh, call says: $(cat out)"
echo "ok: both stay rejected"
