#!/usr/bin/env bash
# Ledger b is lost, and a expels it. It is recovered by a cut, and replaces a validator. Then a lets it back, by step 5 of "Expel a
# ledger". Health asks for `propose cut`, which a must be able to enact, so that the two deal again. CONTROL=1: no validator is replaced.
SEATS=${SEATS:-4} CALLTREE=${1:-${CALLTREE:-}}
source "$(dirname "$0")/cuts.inc"

found a b
await_shipment b
crash $(folders b)
wipe $(folders b)
step propose expel a b --as auditor --out expel
for v in $(folders a); do step approve expel --validator "$v"; done
step enact expel

step recover $(folders b) --cut b.cut
start $(folders b)
step accept b.cut --none
if [ -z "${CONTROL:-}" ]; then
  new_validator newcomer b
  until says propose rotation b 1 newcomer/public.json --validator b0 --out rotate; do
    ((SECONDS < 150)) || give_up "$(tail -n 2 out)"
    sleep 1
  done
  for v in $(folders b); do run accept b.cut --none --validator "$v" && run approve rotate --validator "$v"; done
  run enact rotate
  start newcomer
  until grep -q 'keys have been erased' b1.log; do
    ((SECONDS < 200)) || give_up "the seat did not change hands"
    sleep 1
  done
fi

step propose ledger a b --as auditor --out return
for v in $(folders a); do step approve return --validator "$v"; done
step enact return
if ! says health --as auditor --wait 5s; then
  grep 'propose cut' out
  decree cut b.cut
fi
confirm
step health --as auditor --wait 60s
step call a/t.go '{"path": ["b"]}' --as bob
echo "ok: the two ledgers deal again"
