#!/usr/bin/env bash
# A cut loses a file's run, in which one line was rejected and one was paid, and the member accepts it with its receipts. When the file is
# run again, as the runbook says, the first line must stay rejected and the second be paid. CONTROL=1: the cut keeps the rejection.
SEATS=${SEATS:-4} CALLTREE=${1:+$(realpath "$1")}
source "$(dirname "$0")/cuts.inc"

found a
printf '%s\n' '{"id":"INV-1","method":"a/t.spend","args":{}}' '{"id":"INV-2","method":"a/t.go","args":{"path":[]}}' >calls.jsonl
[ -z "${CONTROL:-}" ] || says call a/t.spend {} --as bob --id INV-1
await_shipment a
storage_fails
says batch calls.jsonl --name a/bob/invoices --rows 2
(($? == 3)) || give_up "no line was rejected: $(cat out)"
"$calltree" events a --as bob --receipts >receipts.json 2>events.log || give_up "$(cat events.log)"
crash $(folders a)
wipe $(folders a)
storage_returns
run recover $(folders a) --cut a.cut
start $(folders a)
run accept a.cut --outcomes receipts.json && confirm
run health --as auditor --wait 90s
run call a/t.fund --as bob
says batch calls.jsonl --name a/bob/invoices --rows 2
(($? == 3)) && grep -q 'INV-2 *committed' out || fault "the second run says: $(cat out)"
echo "ok: one line stays rejected, and the other is paid"
