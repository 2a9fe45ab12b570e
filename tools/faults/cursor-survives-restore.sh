#!/usr/bin/env bash
# Books are closed while the ledger is idle, so the cursor's block is empty. The ledger then loses one payment by a cut, and takes
# another at a lower height than the cursor's. The old cursor must be refused, or the books would never get the new payment.
source "$(dirname "$0")/cuts.inc"

found a b
await_shipment a
storage_fails
run call a/t.fund --as bob --id lost
sleep 20
run statement a/t/bob --as auditor --to "$(date -u -d '-3 sec' +%FT%TZ)"
cursor=$(awk '/closing balance/ {print $NF}' out)
crash $(folders a)
wipe $(folders a)
storage_returns

step recover $(folders a) --cut a.cut
start $(folders a)
reopen a.cut
step call a/t.fund --as bob --id new
height() { "$calltree" read a/t/bob --as auditor --json | sed 's/.*"height":\([0-9]*\).*/\1/'; }
until (($(height) > ${cursor%%.*})); do sleep 1; done
says statement a/t/bob --as auditor --from "$cursor" && fault "a cursor from beyond the cut is accepted"
grep -q foreign_cursor out || fault "the cursor is refused for another reason: $(tail -n 1 out)"
echo "ok: the cursor is refused"
