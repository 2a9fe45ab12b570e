#!/usr/bin/env bash
# An observer ships a ledger's backup, and runs on while the seats' machines are put back to images. That backup has later payments,
# so the ledger must stop before it confirms a call. SHIPPER=seat: a seat ships, and only the others are put back.
# RESTART=1: the shipper is stopped cleanly with the others, and starts on its own data. CONTROL=1: the shipper is put back too.
SEATS=${SEATS:-4} CALLTREE=${1:-${CALLTREE:-}}
[ "${SHIPPER:-}" = seat ] || UNSHIPPED=1
source "$(dirname "$0")/cuts.inc"

found a
if [ "${SHIPPER:-}" = seat ]; then shipper=a0; else
  shipper=standby
  new_validator standby a --backup "$work/storage"
  mark_storage standby
  on a observer standby/public.json
  start standby
fi
others=$(folders a | grep -vx $shipper)
[ -z "${CONTROL:-}" ] || others+=" $shipper"
last_shipped() { says recover $shipper --dry-run --json; echo $(($(grep -o '"last_block":[0-9]*' out | cut -d: -f2) + 0)); }
await_backup() {
  run call a/t.go '{"path": []}' --as bob --json
  local height=$(jq .height out) until=$((SECONDS + 90))
  until (($(last_shipped) >= height)); do
    ((SECONDS < until)) || give_up "nothing was shipped: $(tail -n 3 out)"
    sleep 1
  done
}
await_backup
crash $others
mkdir images && cp -a $others images && cp -a net other
start $others
for i in {1..20}; do run call a/t.fund --as bob --id "PAY-$i"; done
await_backup
crash $others
rm -r $others && mv images/* .
[ -z "${RESTART:-}" ] || { stop $shipper && start $shipper; }
sleep 3
start $others
sleep 15
# This folder has seen no lost block, so the backup is the only witness.
if says call a/t.fund --as bob --id PAY-1 --network other --timeout 20s; then
  run read a/t/bob --as auditor --network other
  balance=$(cat out)
  says health --as auditor --network other
  health=$?
  grep -qw 2000 <<<"$balance" || fault "PAY-1 has committed again, bob has $balance of the backup's 2000, and health exits with $health"
fi
echo "ok: $(grep -l 'a shipped backup has seen' ./*.log | wc -l) validators stopped"
