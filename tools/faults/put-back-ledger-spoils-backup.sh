#!/usr/bin/env bash
# As machines-put-back-with-marks.sh, but the shipper's machine starts last, when the others have passed the height of its backup
# on their operators' wrong word. The ledger stops, and the backup must still be sound. CONTROL=1: all start together.
SEATS=${SEATS:-4} CALLTREE=${1:-${CALLTREE:-}}
source "$(dirname "$0")/cuts.inc"
source "$here/witness.inc"
all=$(folders a)

found a
await_shipment a
crash $all
mkdir images && cp -a $all images
start $all
for i in {1..5}; do run call a/t.fund --as bob --id "PAY-$i"; done
await_shipment a
crash $all
rm -r $all && mv images/* .
sleep 3
start $(folders a | tail -n +2)
[ -n "${CONTROL:-}" ] || { vouch_for $(folders a | tail -n +2) && sleep 50; } # An idle ledger makes a block every two seconds.
start a0
sleep 15
grep -q 'a shipped backup has seen' a0.log || fault "the ledger has not stopped"
crash $all
wipe $all
says recover $all --from storage --cut a.cut || fault "$(grep -m 1 DAMAGED out) $(tail -n 1 out)"
start $all
step accept a.cut --none && confirm
step health --as auditor --wait 60s
step read a/t/bob --as auditor
grep -q 500 out || fault "bob has $(cat out)"
echo "ok: bob has all his payments"
