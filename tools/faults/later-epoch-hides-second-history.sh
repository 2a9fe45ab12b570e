#!/usr/bin/env bash
# The machines are put back to before a change of scheme while the storage is away, and confirm calls. The backup, which has the
# other history in a later epoch, then stops them. recover must leave the choice to the operators, as it does within one epoch.
# CONTROL=1: there was no change of scheme.
SEATS=4 CALLTREE=${1:-${CALLTREE:-}}
source "$(dirname "$0")/cuts.inc"
all=$(folders a)

found a
await_shipment a
crash $all
mkdir images && cp -a $all net images
start $all
for i in {1..20}; do run call a/t.fund --as bob --id "FIRST-$i"; done
if [ -z "${CONTROL:-}" ]; then
  decree scheme ed25519
  until says describe a --as auditor --json && grep -q '"scheme":"ed25519"' out; do ((SECONDS < 120)) || give_up "no new scheme"; sleep 0.5; done
fi
await_shipment a
crash $all
rm -rf $all net cache && mv images/* .
storage_fails
start $all
run health --as auditor --wait 90s
for i in 1 2 3; do run call a/t.fund --as bob --id "SECOND-$i"; done
storage_returns
until grep -q 'a shipped backup has seen' a?.log; do ((SECONDS < 240)) || give_up "the backup did not stop the ledger"; sleep 1; done
crash $all
says recover $all --cut a.cut && fault "recover has given up the folders' three calls unasked: $(grep -e ^Cut -e '^Not taken' out | cut -c1-90)"
grep -q 'two histories' out || fault "recover says: $(tail -n 2 out)"
echo "ok: recover leaves the choice of history to the operators"
