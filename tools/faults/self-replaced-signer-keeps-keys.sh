#!/usr/bin/env bash
# A validator that came by a rotation signs a cut which gives its own seat to a newcomer, enters it, and is started, as steps 5 and 6 of
# recovery.md say. It must erase its keys, and lend its history. CONTROL=1: it is a founder.
SEATS=4 CALLTREE=${1:-${CALLTREE:-}}
source "$(dirname "$0")/cuts.inc"

logs() { # VALIDATOR TEXT
  for _ in {1..45}; do
    grep -q "$2" "$1.log" && return
    sleep 1
  done
  return 1
}

found a
leaver=a3
if [ -z "${CONTROL:-}" ]; then
  new_validator second a
  decree rotation 3 second/public.json
  start second
  logs a3 'history is safe' || give_up "the seat did not change hands"
  leaver=second
fi
await_shipment a
crash a0 a1 a2 $leaver
new_validator third a
step recover $leaver a0 a1 a2 --cut a.cut --seat 3=third/public.json
start a0 a1 a2 third $leaver
step accept a.cut --none && confirm
step health --as auditor --wait 60s
logs $leaver 'keys have been erased' || fault "the leaver keeps its keys, and runs on: $(tail -n 1 $leaver.log)"
echo "ok: the leaver has erased its keys"
