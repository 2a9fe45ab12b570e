#!/usr/bin/env bash
# A lone ledger with no backup is put back to before a payment, runs on until archive_mib has pruned that height, and is restarted.
# It can then compare nothing, so `verify` must not pass the lost receipt. CONTROL=1: nothing is pruned.
SEATS=4 UNSHIPPED=1 CALLTREE=${1:-${CALLTREE:-}}
[ -n "${CONTROL:-}" ] || SETTING='archive_mib = 1'
source "$(dirname "$0")/operators.inc"
all=$(folders a)

found a
crash $all
mkdir images && cp -a $all images && cp -a net other
start $all
run call a/t.fund --as bob --id PAY-1 --receipt receipt --json
height=$(jq .height out)
crash $all
rm -r $all && mv images/* .
sleep 3 # A pause in the ledger's time.
start $all
export CALLTREE_NETWORK=$work/other
fill a/t.tell 20
for _ in 1 2; do # History is pruned only up to a checkpoint.
  sleep 15
  fill a/t.tell 3
done
says events a --as bob --from "$height.0"
[ -n "${CONTROL:-}" ] || grep -q pruned out || give_up "the validators have not pruned that height: $(tail -n 1 out)"
stop $all
start $all
run health --as auditor --wait 60s
"$calltree" verify receipt --network net >out 2>notes && fault "verify passes the lost payment: $(cat out notes)"
echo "ok: $(tail -n 1 notes | cut -c1-200)"
