#!/usr/bin/env bash
# The validators keep little history (archive_mib), and an observer keeps all of it, as observers.md offers. The ledger loses its folders,
# and goes on by a cut from its backup while the observer is down. The observer has a few blocks that the cut gave up, so it sets aside
# its WHOLE archive. Outcomes from long before the cut, which it alone had and for which it has no retention, are then called pruned.
# CONTROL=1: the cut keeps the observer's last block.
SEATS=4 UNSHIPPED=1 SETTING='archive_mib = 1'
source "$(dirname "$0")/operators.inc"
found a
SETTING= new_validator standby a
enact_on a observer standby/public.json
start standby
run call a/t.fund '{}' --as bob --id first
has_first() { "$calltree" events a --as bob --from 1 "$@" 2>err | cut -c1-200 >out; grep -q 'call first ' out; }
ready() { for _ in $(seq 60); do says health --as auditor; grep -Eq "^standby +a +yes.* ${1:-[0-9]+} +\S+$" out && return; sleep 1; done; give_up "no observer: $(cat out)"; }
ready 1
fill a/t.tell 20
for _ in $(seq 60); do has_first || break; run call a/t.go '{"path": []}' --as bob; sleep 1; done
grep -q pruned err || give_up "the validators have pruned nothing: $(cat err)"
has_first --observer standby --observer-alone || give_up "the observer lacks the first call: $(cat err)"
[ -z "${CONTROL:-}" ] || { stop standby; sleep 3; }
stop a3
run validator backup a3 night.tar.gz
start a3
run call a/t.go '{"path": []}' --as bob
sleep 3
[ -n "${CONTROL:-}" ] || stop standby
crash $(folders a)
wipe $(folders a)
rm -rf a3/node.key.farewell
run recover $(folders a) --from night.tar.gz --cut a.cut
start $(folders a) standby
run accept a.cut --none && confirm
run health --as auditor --wait 60s
ready
for _ in $(seq 20); do has_first --observer standby --observer-alone && { echo "ok: the observer still has the first call"; exit 0; }; sleep 2; done
says health --as auditor
fault "the observer's history now begins at block $(awk '/^standby/ {print $(NF-1)}' out), and its reader is told: $(tail -n 1 err)"
