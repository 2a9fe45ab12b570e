#!/usr/bin/env bash
# A ledger's validators are restored from old images while its observer is down, which loses the call LOST. They confirm KEPT, are
# stopped by a receipt, and cut by the runbook. The observer must then serve the history that was kept.
# CONTROL=1: the validators make no block between the restore and the cut. Run it from the root of a checkout.
SEATS=4 UNSHIPPED=1
source tools/faults/operators.inc
all=$(folders a)
pay() { run call a/t.go '{"path": []}' --as bob --id "$@"; }
ids() { "$calltree" "$@" --as bob --json 2>notes | grep -o '"id":"[A-Z]*"' | cut -d'"' -f4 | xargs; }
found a; pay FIRST
new_validator obs a; on a observer obs/public.json; start obs
crash $all; mkdir images && cp -a $all images && cp -a net other
start $all; pay LOST --receipt lost.receipt
for _ in {1..60}; do [ "$(ids changes a --observer obs --observer-alone --timeout 5s)" != "FIRST LOST" ] || break; sleep 1; done
sleep 14; stop obs; crash $all; rm -r $all && mv images/* .
if [ -z "${CONTROL:-}" ]; then
  sleep 3; start $all; pay KEPT --network other
  for i in $(seq 60); do pay kept-$i --network other; done
  says verify lost.receipt; sleep 8; crash $all
fi
for v in $all $all; do run recover $v $(printf -- '--from %s ' $(grep -v $v <<<"$all")) --cut a.cut; done
start $all obs; run accept a.cut --none; confirm; run health --as auditor --wait 60s
[ -z "${CONTROL:-}" ] || pay KEPT
pay AFTER; sleep 30; run health --as auditor; grep '^OBSERVER\|^obs' out
truth=$(ids changes a) changes=$(ids changes a --observer obs --observer-alone) events=$(ids events a --observer obs --observer-alone)
[ "$truth" = "FIRST KEPT AFTER" ] || give_up "the validators give: $truth"
[ "$changes/$events" = "$truth/$truth" ] ||
  fault "the ledger has $truth. The observer's changes have $changes, and its events say: $events $(tail -n 1 notes)"
echo "ok: the observer has $truth"
