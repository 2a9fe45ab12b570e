#!/usr/bin/env bash
# A cut undoes three payments. Nobody could reach a3, which has them and runs on. An auditor who has accepted the cut runs `export` before
# the others are started. That must fail, or give the state that the cut kept. CONTROL=1: a3 is down too.
SEATS=4 CALLTREE=${1:-${CALLTREE:-}}
source "$(dirname "$0")/cuts.inc"

found a
run call a/t.fund --as bob
await_shipment a
storage_fails
for _ in 1 2 3; do run call a/t.fund --as bob; done
sleep 1
crash a0 a1 a2 ${CONTROL:+a3}
wipe a0 a1 a2
storage_returns
run recover a0 a1 a2 --cut a.cut
run accept a.cut --none && confirm
sleep 8
! says export a --as auditor || grep -q '"a/t/bob","value":100}' out || fault "the cut has left bob 100, and export exits with 0 and says: $(grep -v /k/ out)"
echo "ok: $(tail -n 1 out)"
