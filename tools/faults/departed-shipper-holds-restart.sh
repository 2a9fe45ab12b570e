#!/usr/bin/env bash
# A validator is down while the ledger's shipper is replaced. Then the ledger restarts, and needs that validator for its quorum.
# Every shipper is up, so it must not wait out its 30 s for one. CONTROL=1: the validator that is replaced ships nothing.
SEATS=4 CALLTREE=${1:-${CALLTREE:-}}
source "$(dirname "$0")/cuts.inc"
await() { # WHAT COMMAND...
  local until=$((SECONDS + 90))
  until "${@:2}"; do ((SECONDS < until)) || give_up "$1: $(tail -n 3 out)"; sleep 0.5; done
}
seat=0 stays=a2
[ -z "${CONTROL:-}" ] || seat=2 stays=a0

found a
await_shipment a
await "no shipper was noted" test -s a3/data/shippers
crash a3
new_validator a4 a --backup "$work/storage"
run propose rotation a $seat a4/public.json --as auditor --out rotation
for v in a0 a1 a2; do run approve rotation --validator $v; done
run enact rotation
start a4
await "the seat was not given up" test -e a$seat/data/retired
run call a/t.fund --as bob --id BEFORE
await "the newcomer was not noted" eval '! cmp -s a3/data/shippers $stays/data/shippers'
for i in 1 2 3; do run call a/t.fund --as bob; done
crash "${!pid[@]}"
start $stays a3 a4
began=$SECONDS
step call a/t.fund --as bob --id AFTER --timeout 90s --patience 90s
! grep -h 'going on without a backup' a?.log || fault "the first call took $((SECONDS - began)) s, though every shipper was up"
echo "ok: the first call took $((SECONDS - began)) s"
