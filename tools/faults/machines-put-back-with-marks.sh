#!/usr/bin/env bash
# Every machine of a ledger that has no peer is put back to an image, marks and all. Its backup has a later payment, so the ledger must
# stop, and a cut must bring that payment back. CONTROL=1: the machines are only restarted.
SEATS=${SEATS:-7} CALLTREE=${1:-${CALLTREE:-}}
source "$(dirname "$0")/cuts.inc"
all=$(folders a)

found a
await_shipment a
crash $all
mkdir images && cp -a $all images
start $all
for i in {1..20}; do run call a/t.fund --as bob --id "PAY-$i"; done
await_shipment a
crash $all
[ -n "${CONTROL:-}" ] || { rm -r $all && mv images/* .; }
sleep 3
start $all
sleep 10
if [ -z "${CONTROL:-}" ]; then
  says call a/t.fund --as bob --id PAY-1 --timeout 5s && fault "PAY-1 has committed a second time"
  stopped=$(grep -l 'a shipped backup has seen' a?.log | wc -l)
  crash $all
  wipe $all
  step recover $all --from storage --cut a.cut
  start $all
  step accept a.cut --none && confirm
fi
step health --as auditor --wait 60s
step read a/t/bob --as auditor
grep -q 2000 out || fault "bob has $(cat out)"
echo "ok: ${stopped:-0} validators stopped, and bob has all his payments"
