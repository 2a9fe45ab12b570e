#!/usr/bin/env bash
# A rotation is enacted, to take seat 3 from a validator that is no longer trusted. Before the newcomer has caught up, the ledger
# loses its quorum, and goes on by a cut that keeps every block. The rotation is gone: the old key keeps its seat, the newcomer
# waits for ever, `health` passes, and `enact` answers that the proposal is enacted. CONTROL=1: the validators are only restarted.
source "$(dirname "$0")/operators.inc"
found a
new_validator a9 a
enact_on a rotation 3 a9/public.json
says health --as auditor; grep -q 'waits for a9' out || give_up "no rotation is waiting"
sleep 1
crash $(folders a)
if [ -z "${CONTROL:-}" ]; then
  rm -rf a4 a5 a6 # with their keys
  for v in n4 n5 n6; do new_validator $v a; done
  run recover a0 a1 a2 a3 --cut a.cut --seat 4=n4/public.json --seat 5=n5/public.json --seat 6=n6/public.json
  cp out recovered
  grep -qi 'rotation\|a9' <(grep -v 'hash\|^Cut \|node key\|^Found' recovered) && { echo "ok: recover speaks of the rotation"; exit 0; }
  start a0 a1 a2 a3 n4 n5 n6
  run accept a.cut --none && confirm
else
  start $(folders a)
fi
start a9
for _ in $(seq 45); do
  says describe a --as auditor && grep -Eq '^Seat 3 +a9 ' out && { echo "ok: the newcomer has its seat"; exit 0; }
  sleep 1
done
says health --as auditor --wait 20s; healthy=$?
grep -qw 'a9\|rotation' out && { echo "ok: health speaks of the rotation"; exit 0; }
((healthy == 0)) || give_up "the ledger is not healthy: $(tail -n 3 out)"
says enact proposals; enacted="exits $? with \"$(tail -n 1 out)\""
sleep 10
run describe a --as auditor
grep -Eq '^Seat 3 +a9 ' out && { echo "ok: enact has brought the rotation back"; exit 0; }
fault "after a cut, seat 3 is still $(awk '/^Seat 3/ {print $3}' out)'s, health passes, and enact $enacted"
