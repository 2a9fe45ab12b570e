#!/usr/bin/env bash
# Members accept a cut, and bob is paid after it. The ledger is lost again, enters a rival of that cut, runs for a while, and supersedes both
# by the runbook. All since the first cut is then undone. But accept dates the loss from the last cut, after the payment, and a reader is told to
# undo only what it took from that cut's height on, so it keeps the lost payment. CONTROL=1: the second cut follows the first, and is no rival.
CALLTREE=${1:-} SEATS=${SEATS:-4}
source "$(dirname "$0")/cuts.inc"
seal() { rm -rf sealed; mkdir sealed; tar -c --exclude=data "${all[@]}" 2>/dev/null | tar -x -C sealed; }
calls() { for _ in $(seq "$1"); do run call a/t.go '{"path": []}' --as bob; done; }

found a
all=($(folders a))
await_shipment a
crash "${all[@]}"
seal
wipe "${all[@]}"
run recover "${all[@]}" --cut first.cut
storage_fails
start "${all[@]}"
run accept first.cut --none && confirm
run health --as auditor --wait 90s
run call a/t.fund --as bob --id LOST --json
paid=$(jq .height out) paid_at=$(jq .decided_ms out)
calls 60
cursor=$("$calltree" events a --as bob --json 2>/dev/null | tail -n 1 | jq -r .cursor)

crash "${all[@]}"
[ -z "${CONTROL:-}" ] || seal
rm -rf "${all[@]}"
cp -a sealed/* .
storage_returns
run recover "${all[@]}" --cut second.cut
start "${all[@]}"
sleep 40 # An idle ledger makes a block every two seconds.
crash "${all[@]}"
run recover "${all[@]}" --cut third.cut $([ -n "${CONTROL:-}" ] || echo --supersede first.cut)
start "${all[@]}"
run accept third.cut --none && confirm
head -n 4 out
since=$(sed -n 's/^What you did on a since \(.*\) may have.*/\1/p' out)
run health --as auditor --wait 90s
says status a LOST --as bob && give_up "the payment was not lost"
says events a --as bob --from "$cursor" && fault "a lost cursor passes"
cat out
resume=$(grep -o 'resume from [0-9]*' out | tr -dc 0-9)
echo "the lost payment was in block $paid, at $(date -ud "@$((paid_at / 1000))" +%T)"
((${resume:-0} <= paid)) || fault "a reader is told to undo only from block $resume, and so keeps the lost payment of block $paid"
[ -n "$since" ] && (($(date -d "$since" +%s%3N) < paid_at)) || fault "accept says that only what came after '$since' may be undone"
echo "ok: both the date and the place to resume are before the lost payment"
