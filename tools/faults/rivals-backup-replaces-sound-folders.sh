#!/usr/bin/env bash
# A ledger is cut twice, ships its backup, and is lost while its storage is down. Operators cut it from an old copy,
# which makes a rival, and it confirms a payment. The storage returns with the backup that was given up. After a clean stop, with
# all four folders sound, they follow the runbook. `recover` must name both histories, and keep the one that they choose.
# CONTROL=1: that backup is moved away.
SEATS=${SEATS:-4} CALLTREE=${1:-${CALLTREE:-}}
source "$(dirname "$0")/cuts.inc"
source "$here/recover.inc"

found a
all=($(folders a))
await_shipment a
crash "${all[@]}"
wipe "${all[@]}"
mkdir sealed && cp -a "${all[@]}" sealed && cp -a storage copy

for cut in first.cut later.cut; do
  run recover "${all[@]}" --cut $cut
  start "${all[@]}"
  sleep 15
  crash "${all[@]}"
  wipe "${all[@]}"
done

storage_fails
rm -rf "${all[@]}" && cp -a sealed/* .
sed -i.shipping '/^backup =/d' a0/validator.toml
run recover "${all[@]}" --from copy --cut second.cut
mv a0/validator.toml.shipping a0/validator.toml
storage_returns
[ -z "${CONTROL:-}" ] || mv storage/a/*/a0 rival
start "${all[@]}"
run accept second.cut --none && confirm
run health --as auditor --wait 90s
run call a/t.fund --as bob --id PAID
for v in "${all[@]}"; do kill "${pid[$v]}"; done
for v in "${all[@]}"; do wait "${pid[$v]}"; done

if [ -z "${CONTROL:-}" ]; then
  for cut in "" "--cut third.cut"; do
    says recover "${all[@]}" $cut && fault "recover has chosen between two histories: $(grep -e ^Taken -e ^Cut out | cut -c1-90)"
    grep -q 'two histories' out || fault "recover says: $(tail -n 2 out)"
  done
  keep=(--keep "$(history_in out 'the folder of a1')")
fi
step recover "${all[@]}" "${keep[@]}"
start "${all[@]}"
says health --as auditor --wait 10s # It may warn of the rival's backup.
says read a/t/bob --as auditor --timeout 15s
[ "$(cat out)" = 100 ] || fault "recover has replaced four sound folders, and a read of the confirmed payment says: $(tail -n 2 out | tr '\n' ' ')"
echo "ok: the payment is there"
