#!/usr/bin/env bash
# Nobody has set a retention. The oldest file of history has gone from the storage, as by a bucket's rule of expiry. The validators
# stop cleanly and lose their folders. A real `recover` names no damage, needs no --accept-damage and exits 0, which means "nothing is
# lost". Readers are then told that the lost outcomes were `pruned`, and `health` has no warning.
# CONTROL=1: a file in the middle has gone instead, which is noticed.
SEATS=4
source "$(dirname "$0")/operators.inc"
found a
run call a/t.fund '{}' --as bob --id first
fill a/t.tell 20
new_validator a9 a # A handover brings on the next checkpoint, which any ledger ships in time.
enact_on a rotation 3 a9/public.json
start a9
wait "${pid[a3]}"; unset 'pid[a3]'
for _ in $(seq 60); do ls storage/a/*/a0/state/000001-*/manifest >/dev/null 2>&1 && break; sleep 1; done
await_shipment a
stop a0 a1 a2 a9
wipe a0 a1 a2 a9
files=(storage/a/*/a0/history/*)
full=($(find "${files[@]}" -size +4M))
((${#full[@]} > 1)) || give_up "too little history was shipped"
if [ -n "${CONTROL:-}" ]; then rm "${full[1]}"; else for f in "${files[@]}"; do rm "$f"; [ "$f" != "${full[0]}" ] || break; done; fi
for v in a0 a1 a2 a9; do says recover $v --from storage --trust a0/public.json || { grep -q DAMAGED out && { echo "ok: recover names the damage"; exit 0; }; give_up "$(cat out)"; }; done
start a0 a1 a2 a9
run health --as auditor --wait 60s
"$calltree" events a --as bob --from 1 2>err >/dev/null
grep -q pruned err || { echo "ok: the reader is told $(tail -n 1 err)"; exit 0; }
fault "recover exited 0 and named no damage, health passes, and with no retention a reader is told: $(tail -n 1 err)"
