#!/usr/bin/env bash
# Ledger a loses power under load, and four of its seven disks. Its backup is behind. The three survivors lose their last checkpoint and
# certificates, which a block does not wait for. The runbook must keep every confirmed deal.
SEATS=7 CALLTREE=${1:-${CALLTREE:-}}
source "$(dirname "$0")/cuts.inc"

found a b
await_shipment a
storage_fails
trade before 100000
sleep 4
for v in a0 a1 a2; do
  kill -STOP "${pid[$v]}"
  mkdir $v.synced && cp -a $v/data/{state,archive} $v.synced
  kill -CONT "${pid[$v]}"
done
sleep 2
crash $(folders a)
stop_trade
wipe a3 a4 a5 a6
storage_returns

sources=(--from storage)
for v in a0 a1 a2; do
  rm -r $v/data/{state,archive} && mv $v.synced/* $v/data
  step validator backup $v $v.tar.gz
  sources+=(--from $v.tar.gz)
done
for v in a0 a1 a2 a3 a0 a1 a2 a4 a5 a6; do step recover $v "${sources[@]}" --cut a.cut; done
start $(folders a)
reopen a.cut
judge_nothing_lost before
