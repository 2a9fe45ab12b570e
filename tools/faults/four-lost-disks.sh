#!/usr/bin/env bash
# Ledger a loses power under load, and four of its seven disks. Its backup is behind. The three survivors lose their last certificates,
# which are not synced. The runbook must keep every confirmed deal.
SEATS=7 CALLTREE=${1:-${CALLTREE:-}}
source "$(dirname "$0")/cuts.inc"

found a b
await_shipment a
storage_fails
trade before 100000
sleep 6
crash $(folders a)
stop_trade
wipe a3 a4 a5 a6
storage_returns

sources=(--from storage)
for v in a0 a1 a2; do
  step validator backup $v $v.tar.gz --json
  checkpoint=$(grep -o '"height":[0-9]*' out | cut -d: -f2)
  for segment in $v/data/archive/[0-9]*; do
    first=${segment##*/}
    ((10#${first%%[!0-9]*} <= checkpoint)) || rm "$segment"
  done
  step validator backup $v $v.tar.gz
  sources+=(--from $v.tar.gz)
done
for v in a0 a1 a2 a3 a0 a1 a2 a4 a5 a6; do step recover $v "${sources[@]}" --cut a.cut; done
start $(folders a)
reopen a.cut
judge_nothing_lost before
