#!/usr/bin/env bash
# Three of four validators go on by a cut. The fourth has 12 s of later deals, and is started with them. It must learn of the cut from its
# peers, and catch up. This is tried twenty times from the same folders. CONTROL=1: its folder is emptied.
SEATS=4
CALLTREE=${1:+$(realpath "$1")}
source "$(dirname "$0")/cuts.inc"
found a b
await_shipment a
storage_fails
trade load 20000; sleep 12
crash a0 a1 a2 a3
stop_trade; storage_returns
wipe a0 a1 a2 ${CONTROL:+a3}
run recover a0 a1 a2 --cut a.cut
run accept a.cut --none && confirm
mkdir copy; cp -a a3 copy
for try in $(seq 20); do
  rm -rf a3 a3.log; cp -a copy/a3 .
  start a0 a1 a2 a3
  until=$((SECONDS + 40))
  until grep -q '"epoch":1\|epoch=1' a3.log; do
    ((SECONDS < until)) || fault "at start $try, a3 is still in the old epoch after 40 s: $(tail -n 1 a3.log)"
    sleep 0.2
  done
  crash a0 a1 a2 a3
done
echo "ok: it caught up each time"
