#!/usr/bin/env bash
# The ledger's one shipper is an observer. It changes its keys as observers.md says, by `propose observer` under the same name. It
# ships no checkpoint under the new key. `health` has no warning, and a clean stop logs "its backup has all its blocks", but `recover`
# with the observer's public file finds no sound checkpoint. CONTROL=1: the observer is only restarted.
SEATS=4 UNSHIPPED=1
source "$(dirname "$0")/operators.inc"
found a
new_validator standby a --backup "$work/storage"
enact_on a observer standby/public.json
start standby
usable() { for _ in $(seq "$1"); do says recover a0 --dry-run --from storage --trust standby/public.json && return; sleep 2; done; false; }
usable 30 || give_up "nothing was shipped: $(tail -n 2 out)"
stop standby
if [ -z "${CONTROL:-}" ]; then
  mv standby old
  new_validator standby a --backup "$work/storage"
  mv old/data standby && rm -rf old
  enact_on a observer standby/public.json
fi
start standby
run call a/t.fund '{}' --as bob
sleep 10
usable 15 && { echo "ok: the backup can be recovered"; exit 0; }
cp out recovered
says health --as auditor
grep -Eq '^standby +a +yes' out || give_up "the observer is not ready: $(cat out)"
grep -qi backup out && { echo "ok: health warns"; exit 0; }
stop standby
fault "health has no warning, the observer logs $(grep -o '"its backup[^"]*"' standby.log | tail -n 1), and recover says: $(tail -n 2 recovered)"
