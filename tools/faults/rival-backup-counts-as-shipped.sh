#!/usr/bin/env bash
# A ledger enters a cut, runs, and ships its backup. Its machines are lost again, and are set up from keys that were sealed before.
# The storage is down, so the operators recover from an old copy of it, and draft a rival. The storage returns. Once `health` has
# no warning about the backup, that must bring the ledger back after a clean stop. CONTROL=1: the first cut's epoch is never shipped.
SEATS=${SEATS:-4} CALLTREE=${1:-${CALLTREE:-}}
source "$(dirname "$0")/cuts.inc"

found a
all=($(folders a))
await_shipment a
crash "${all[@]}"
wipe "${all[@]}"
mkdir sealed && cp -a "${all[@]}" sealed && cp -a storage copy

run recover "${all[@]}" --cut first.cut
[ -z "${CONTROL:-}" ] || storage_fails
start "${all[@]}"
sleep 50 # An idle ledger makes a block every two seconds.
crash "${all[@]}"
[ -n "${CONTROL:-}" ] || storage_fails

rm -rf "${all[@]}" && cp -a sealed/* .
sed -i.shipping '/^backup =/d' a0/validator.toml
run recover "${all[@]}" --from copy --cut second.cut
mv a0/validator.toml.shipping a0/validator.toml
storage_returns
start "${all[@]}"
run accept second.cut --none && confirm
run health --as auditor --wait 90s
run call a/t.fund --as bob
sleep 12
says health --as auditor
if grep -q 'backup of a rival' out; then
  mv storage/a/*/a0 rival
  await_shipment a
  says health --as auditor
fi
! grep -q backup out || fault "the ledger has no backup: $(grep backup out)"

for v in "${all[@]}"; do kill "${pid[$v]}"; done
for v in "${all[@]}"; do wait "${pid[$v]}"; done
wipe "${all[@]}"
says recover "${all[@]}" || fault "health had no warning, and recover said: $(grep -m 1 DAMAGED out) $(tail -n 1 out)"
start "${all[@]}"
step health --as auditor --wait 90s
step call a/t.spend --as bob
echo "ok: the backup has brought back what followed the second cut"
