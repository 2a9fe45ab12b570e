#!/usr/bin/env bash
# A lone ledger with no backup is put back to before five payments, and another member goes on paying until it has outgrown them.
# The first member's next command must stop it. WITNESS=verify: only that member's receipts are left, and verify must fail and stop it.
# CONTROL=1: the machines are only restarted.
SEATS=${SEATS:-4} UNSHIPPED=1 CALLTREE=${1:-${CALLTREE:-}}
source "$(dirname "$0")/cuts.inc"
all=$(folders a)

found a
step health --as auditor
grep -q 'ships a backup' out || fault "health does not warn of a ledger with no backup"
crash $all
mkdir images && cp -a $all images && cp -a net other
start $all
for i in {1..5}; do run call a/t.fund --as bob --id "PAY-$i" --receipt receipts; done
crash $all
[ -n "${CONTROL:-}" ] || { rm -r $all && mv images/* .; }
sleep 3 # A pause in the ledger's time.
start $all
for _ in {1..30}; do run call a/t.go '{"path": []}' --as auditor --network other --receipt receipts; done
if [ "${WITNESS:-}" = verify ]; then says verify receipts --network other; else
  says call a/t.fund --as bob --id PAY-1 --timeout 10s --patience 10s
fi
answered=$?
sleep 2
stopped=$(grep -l 'a client has seen its block' a?.log | wc -l)
if [ -n "${CONTROL:-}" ]; then
  ((answered == 0 && stopped == 0)) || fault "a sound ledger has stopped: $(tail -n 1 out)"
else
  ((answered != 0 && stopped == SEATS)) || fault "the command exited with $answered, and $stopped validators stopped"
fi
echo "ok: $stopped validators stopped: $(tail -n 1 out | cut -c1-200)"
