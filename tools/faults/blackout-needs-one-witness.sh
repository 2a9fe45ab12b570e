#!/usr/bin/env bash
# Two ledgers lose power, and their storage stays down. They must go on with no operator, on each other's word. Then the machines of a
# are put back to before a payment, while b is down too. It must confirm nothing however long that lasts, and stop once b is back.
# No member shows it a certificate. CONTROL=1: the machines are only restarted, and a must go on once b is back.
SEATS=${SEATS:-4} CALLTREE=${1:-${CALLTREE:-}}
source "$(dirname "$0")/cuts.inc"
source "$here/witness.inc"
a=$(folders a) b=$(folders b)

found a b
await_shipment a
await_shipment b
crash $a $b
storage_fails
mkdir images && cp -a $a images
start $a $b
step call a/t.fund --as bob --id PAY --timeout 60s --patience 60s
sleep 2
crash $a $b
rm -r net/seen
[ -n "${CONTROL:-}" ] || { rm -r $a && mv images/* .; }
sleep 3 # A pause in the ledger's time.
start $a
await_no_witness $a
says call a/t.fund --as bob --id PAY --timeout 10s --patience 10s && fault "a has answered with no witness"
start $b
if [ -n "${CONTROL:-}" ]; then
  step read a/t/bob --as auditor
  echo "ok: a has gone on, and bob has $(cat out)" && exit 0
fi
says call a/t.fund --as bob --id PAY --timeout 20s --patience 20s && fault "the payment has committed a second time"
grep -q 'b has seen its block' a?.log || fault "b has not stopped a"
echo "ok: a blackout took no operator, and $(grep -l 'b has seen its block' a?.log | wc -l) validators stopped after a put-back"
