#!/usr/bin/env bash
# Every machine of a ledger is put back to an image, marks and all, and its backup stops it, as it should. The operators then sign a cut
# by recovery.md, which empties no folder. The cut must keep the backup's payments. CONTROL=1: the folders are emptied first.
SEATS=${SEATS:-4} CALLTREE=${1:-${CALLTREE:-}}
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
rm -r $all && mv images/* .
sleep 3 # A pause in the ledger's time.
start $all
until grep -q 'a shipped backup has seen' a?.log; do
  ((SECONDS < 150)) || give_up "the backup did not stop the ledger"
  sleep 1
done
crash $all
[ -z "${CONTROL:-}" ] || wipe $all
if ! says recover $all --from storage --cut a.cut; then
  said=$(grep -e ^DAMAGED -e ^calltree out)
  step recover $all --from storage --cut a.cut --accept-damage
fi
start $all
step accept a.cut --none && confirm
says health --as auditor --wait 60s
says read a/t/bob --as auditor
[ -z "${said:-}" ] && grep -q 2000 out || fault "recover says: ${said:-nothing}. After the cut, of bob's 2000 there is: $(tail -n 1 out)"
echo "ok: bob has all his payments"
