#!/usr/bin/env bash
# Every machine of a ledger is put back while its storage is away. Its operators wrongly vouch for them, and it certifies
# empty blocks, but no call. The storage returns and stops it. The cut must keep the backup's payments. CONTROL=1: the folders are emptied before the cut.
SEATS=${SEATS:-4} CALLTREE=${1:-${CALLTREE:-}}
source "$(dirname "$0")/cuts.inc"
source "$here/witness.inc"
all=$(folders a)

found a
await_shipment a
crash $all
mkdir images && cp -a $all net images
start $all
for i in {1..20}; do run call a/t.fund --as bob --id "PAY-$i"; done
await_shipment a
crash $all
rm -rf $all net cache && mv images/* .
storage_fails
sleep 3 # A pause in the ledger's time.
start $all
vouch_for $all
run health --as auditor --wait 90s
storage_returns
until grep -q 'a shipped backup has seen' a?.log; do
  ((SECONDS < 240)) || give_up "the backup did not stop the ledger"
  sleep 1
done
crash $all
[ -z "${CONTROL:-}" ] || wipe $all
if ! says recover $all --from storage --cut a.cut; then
  said=$(grep -e ^DAMAGED -e ^calltree out)
  if grep -q accept-damage out; then step recover $all --from storage --cut a.cut --accept-damage; else
    grep -q 'put back' out || fault "recover says: $said"
    echo "ok: recover leaves the choice of history to the operators" && exit 0
  fi
fi
start $all
step accept a.cut --none && confirm
says health --as auditor --wait 60s
says read a/t/bob --as auditor
[ -z "${said:-}" ] && grep -q 2000 out || fault "recover says: ${said:-nothing}. After the cut, of bob's 2000 there is: $(tail -n 1 out)"
echo "ok: bob has all his payments"
