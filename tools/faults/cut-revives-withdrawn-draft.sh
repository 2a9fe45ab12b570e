#!/usr/bin/env bash
# A cut undoes the withdrawal of a signed draft. Its signer does nothing more, and the other signer submits it once the ledger
# is open. It must not run. CONTROL=1: the cut keeps the withdrawal.
SEATS=${SEATS:-4} CALLTREE=${1:-${CALLTREE:-}}
source "$(dirname "$0")/cuts.inc"

found a b
run prepare a/t.go '{"path": ["b"]}' --signers bob,auditor --id sale --out sale.call
run sign sale.call --as bob,auditor
[ -z "${CONTROL:-}" ] || run withdraw sale.call --as auditor
await_shipment a
storage_fails
run withdraw sale.call --as auditor
crash $(folders a)
wipe $(folders a)
storage_returns
run recover $(folders a) --cut a.cut
start $(folders a)
run accept a.cut --none
decree cut a.cut && confirm
run health --as auditor --wait 90s
says submit sale.call --as bob
(($? == 3)) || grep -q other_cut out || fault "the draft was withdrawn, and submit says: $(cat out)"
run list b/t/k/ --as auditor
! grep -q k/sale out || fault "the withdrawn draft has run on b"
echo "ok: the draft does not run"
