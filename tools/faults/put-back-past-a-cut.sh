#!/usr/bin/env bash
# Every machine of a ledger is put back to an image from before a cut. Its backup answers at once, with that cut and later payments.
# The ledger must confirm nothing in the epoch that the cut has ended. CONTROL=1: a change of scheme ends the epoch instead.
SEATS=${SEATS:-4} CALLTREE=${1:-${CALLTREE:-}}
source "$(dirname "$0")/cuts.inc"
all=$(folders a)

found a
await_shipment a
crash $all
mkdir images && cp -a $all net images
if [ -z "${CONTROL:-}" ]; then
  wipe $all
  run recover $all --from storage --cut a.cut
  start $all
  run accept a.cut --none && confirm
else
  start $all
  run health --as auditor --wait 60s
  decree scheme ed25519
fi
for i in {1..10}; do run call a/t.fund --as bob --id "PAY-$i"; done
await_shipment a
crash $all
rm -rf $all net cache config && mv images/* .
sleep 3 # A pause in the ledger's time.
start $all
says call a/t.fund --as bob --id PAY-1 --timeout 20s --patience 20s && fault "PAY-1 has committed a second time"
echo "ok: $(grep -l 'a shipped backup has seen' a?.log | wc -l) validators have stopped"
