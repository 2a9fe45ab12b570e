#!/usr/bin/env bash
# The machines are put back to before they shipped a backup and changed their scheme, and confirm calls. The backup, which has the
# other history in a later epoch, then stops them. recover must leave the choice to the operators, and keep what they choose.
# CONTROL=1: there was no change of scheme.
SEATS=4 UNSHIPPED=1 CALLTREE=${1:-${CALLTREE:-}}
source "$(dirname "$0")/cuts.inc"
source "$here/recover.inc"
all=$(folders a)

found a
crash $all
mkdir images && cp -a $all net images
setting a0 "backup = '$work/storage'"
start $all
for i in {1..20}; do run call a/t.fund --as bob --id "FIRST-$i"; done
if [ -z "${CONTROL:-}" ]; then
  decree scheme ed25519
  until says describe a --as auditor --json && grep -q '"scheme":"ed25519"' out; do ((SECONDS < 120)) || give_up "no new scheme"; sleep 0.5; done
fi
await_shipment a
crash $all
rm -rf $all net cache && mv images/* .
start $all
run health --as auditor --wait 90s
for i in 1 2 3; do run call a/t.fund --as bob --id "SECOND-$i" --receipt "second-$i.receipt"; done
crash a0
setting a0 "backup = '$work/storage'"
start a0
until grep -q 'a shipped backup has seen' a?.log; do ((SECONDS < 240)) || give_up "the backup did not stop the ledger"; sleep 1; done
crash $all
says recover $all --cut a.cut && fault "recover has given up the folders' three calls unasked: $(grep -e ^Cut -e '^Not taken' out | cut -c1-90)"
grep -q 'two histories' out || fault "recover says: $(tail -n 2 out)"
step recover $all --cut a.cut --keep "$(history_in out 'the folder of a1')"
start $all
step accept a.cut --none && confirm
for i in 1 2 3; do step verify "second-$i.receipt"; done
step read a/t/bob --as auditor
[ "$(cat out)" = 300 ] || fault "bob has $(cat out) after the folders' history was kept"
echo "ok: recover leaves the choice of history to the operators, and keeps theirs"
