#!/usr/bin/env bash
# Under the binary of e06120f6 ($2, or EARLIER), a ledger enters a cut and ships its backup. It is lost again, and enters a rival
# from an older copy. That backup must not stop the sound ledger. The present release drafts the rival, or with WAY=upgrade the earlier
# one does, and the validators are then upgraded one by one. CONTROL=1: the first cut's epoch is never shipped.
SEATS=${SEATS:-4} CALLTREE=${1:-${CALLTREE:-}} EARLIER=${2:-${EARLIER:-}}
source "$(dirname "$0")/cuts.inc"
[ -x "$EARLIER" ] || give_up "there is no earlier release"

present=$calltree calltree=$EARLIER
found a
all=($(folders a))
await_shipment a
crash "${all[@]}"
wipe "${all[@]}"
mkdir sealed && cp -a "${all[@]}" sealed && cp -a storage copy

run recover "${all[@]}" --cut first.cut
[ -z "${CONTROL:-}" ] || storage_fails
start "${all[@]}"
sleep 40 # An idle ledger makes a block every two seconds.
crash "${all[@]}"
[ -n "${CONTROL:-}" ] || storage_fails

[ "${WAY:-}" = upgrade ] || calltree=$present
rm -rf "${all[@]}" && cp -a sealed/* .
sed -i.shipping '/^backup =/d' a0/validator.toml
run recover "${all[@]}" --from copy --cut second.cut
mv a0/validator.toml.shipping a0/validator.toml
start "${all[@]}"
if [ "${WAY:-}" = upgrade ]; then run accept second.cut; else run accept second.cut --none && confirm; fi
run health --as auditor --wait 60s
run call a/t.fund --as bob
storage_returns
if [ "${WAY:-}" = upgrade ]; then
  calltree=$present
  for v in $(folders a | tac); do
    kill "${pid[$v]}" && wait "${pid[$v]}"
    start "$v"
    sleep 3
  done
  step propose format a --as auditor --out switch
  for v in "${all[@]}"; do step approve switch --validator "$v" --guess; done # The rival's backup is still in the storage.
  step enact switch
fi
sleep 15
! grep -m 1 'rolled back' a?.log || fault "a sound ledger has stopped, and at a restart: $(timeout 5 "$calltree" validator a1 2>&1 | tail -n 1)"
step call a/t.spend --as bob
echo "ok: the ledger goes on"
