#!/usr/bin/env bash
# Every machine of a ledger is put back to an image from before a cut, and /health says to run `recover`. The backup has blocks that
# those keys signed after the images, so the folders lack votes. Step 3 of recovery.md must not succeed, since that means "nothing is lost".
# NOCUT=1: there is no cut, and `recover` is run before any start. PUBLIC=1: the shipper has only a public key, and `recover` the secret one.
# DRAFT=1: the operators go straight to step 5. CONTROL=1: the marks are not put back.
SEATS=${SEATS:-4} CALLTREE=${1:-${CALLTREE:-}}
source "$(dirname "$0")/cuts.inc"
all=$(folders a)

found a
from=(--from storage)
if [ -n "${PUBLIC:-}" ]; then
  run validator backup-key secret.key
  (umask 077 && grep -o 'age1[a-z0-9]*' out >a0/backup.key)
  echo 'backup_key = "backup.key"' >>a0/validator.toml
  crash a0 && start a0
  run health --as auditor --wait 60s
  from+=(--key secret.key)
fi
# shipped is await_shipment with those sources.
shipped() {
  run call a/t.go '{"path": []}' --as bob --json
  local height=$(grep -o '"height":[0-9]*' out | head -n 1 | cut -d: -f2) until=$((SECONDS + 90))
  until says recover a0 "${from[@]:2}" --dry-run --json && (($(grep -o '"last_block":[0-9]*' out | cut -d: -f2) + 0 >= height)); do
    ((SECONDS < until)) || give_up "nothing was shipped: $(tail -n 3 out)"
    sleep 1
  done
}
shipped
crash $all
mkdir images && cp -a $all images
if [ -z "${NOCUT:-}" ]; then
  wipe $all
  run recover $all "${from[@]}" --cut first.cut
  run accept first.cut --none
fi
start $all
[ -n "${NOCUT:-}" ] || confirm
run health --as auditor --wait 60s
for i in {1..10}; do run call a/t.fund --as bob --id "PAY-$i"; done
shipped
storage_fails
run call a/t.fund --as bob --id LAST --receipt receipts
crash $all
storage_returns
for v in $all; do
  [ -z "${CONTROL:-}" ] || cp "$v/node.key.mark" "images/$v"
  rm -r "$v" && mv "images/$v" .
done
if [ -z "${NOCUT:-}${PUBLIC:-}${CONTROL:-}" ]; then
  start $all
  until (($(grep -l 'run `calltree recover`' a?.log | wc -l) > seats / 2)); do
    ((SECONDS < 150)) || give_up "the backup did not show the cut"
    sleep 1
  done
  crash $all
fi

if [ -z "${DRAFT:-}" ] && says recover $all "${from[@]}"; then
  said=$(grep -e ^Rebuilt -e ^Done out)
  start $all
  says health --as auditor --wait 20s
  health=$?
  says read a/t/bob --as auditor --timeout 5s
  balance=$(tail -n 1 out)
  says verify receipts
  fault "recover exits with 0:" $said "Then health exits with $health, and of bob's 1100 there is: $balance. Of the lost payment verify says: $(cat out)"
fi
step recover $all "${from[@]}" --cut a.cut
! grep -q 'Nothing is missing' out || fault "the cut says that nothing is missing"
echo "ok: the cut admits the loss"
