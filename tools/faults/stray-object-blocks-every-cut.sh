#!/usr/bin/env bash
# Two validators ship to one storage. One operator lies, and puts an empty file on its own shelf, named as blocks of a later epoch.
# The ledger loses its folders. The honest shelf is complete, but `recover --cut` refuses, even with --accept-damage and --admit-loss,
# and advises receipts of an epoch that never was. CONTROL=1: the empty file names later blocks of the true epoch.
SEATS=4
source "$(dirname "$0")/operators.inc"
found a
stop a3
setting a3 "backup = '$work/storage'"
start a3
run health --as auditor --wait 60s
await_shipment a
crash $(folders a)
wipe $(folders a)
shelf=$(echo storage/a/*/a3)
[ -d "$shelf" ] || give_up "a3 has shipped nothing"
IFS=- read -r epoch first _ < <(ls storage/a/*/a0/log | tail -n 1)
mkdir -p "$shelf/log"
touch "$shelf/log/$(printf "%0${#epoch}d-%0${#first}d-%0${#first}d" "$([ -n "${CONTROL:-}" ] && echo 0 || echo 7)" 90000 90001)"
show recover a0 a1 a2 --cut a.cut || show recover a0 a1 a2 --cut a.cut --accept-damage ||
  fault "one empty file stops the cut, with --accept-damage too: $(tail -n 1 out | sed "s|$work/||")"
start a0 a1 a2 a3
run accept a.cut --none && confirm
step call a/t.go '{"path": []}' --as bob
echo "ok: the ledger is back"
