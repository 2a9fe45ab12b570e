#!/usr/bin/env bash
# A rotation to eve waits across a cut, and eve's node runs. Another seat dies while the ledger is closed. The refusal to replace it
# must name a way out that works, and starting eve is none. CONTROL=1 has no rotation waiting.
SEATS=4 CALLTREE=${1:+$(realpath "$1")}
source "$(dirname "$0")/cuts.inc"
enact() { rm -rf step && mkdir step && run propose "$@" --as auditor --out step/a.proposal && approve step && run enact step; }

found a b
new_validator eve a
new_validator fay a
[ -n "${CONTROL:-}" ] || enact rotation a 3 eve/public.json
await_shipment a
crash $(folders a)
wipe $(folders a)
run recover $(folders a) --cut a.cut
start $(folders a) eve
step accept a.cut --none
until says health a --as auditor; grep -q " 4/4 " out; do ((SECONDS < 120)) || give_up "$(cat out)"; sleep 0.5; done
crash a1
says propose rotation a 1 fay/public.json --validator a0 --out fay.proposal && { echo "ok: it is drafted"; exit 0; }
grep -q 'still waits' out || give_up "$(cat out)"
grep -q 'call it off' out || fault "eve runs, and is held until the ledger opens, but: $(cat out)"
echo "ok: it names the way out"
