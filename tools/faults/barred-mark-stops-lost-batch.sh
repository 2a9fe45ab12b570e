#!/usr/bin/env bash
# A cut loses the whole run of a file with no ids, and the member accepts it with its receipts, which show the name's marks rejected.
# When the file is run again, as the runbook says, it must be paid. CONTROL=1 gives accept no receipts.
SEATS=${SEATS:-4} CALLTREE=${1:+$(realpath "$1")}
source "$(dirname "$0")/cuts.inc"

found a
echo '{"method":"a/t.go","args":{"path":[]}}' >calls.jsonl
await_shipment a
storage_fails
run batch calls.jsonl --rows 1 --name a/bob/pay
"$calltree" events a --as bob --receipts >receipts.json 2>events.log || give_up "$(cat events.log)"
crash $(folders a)
wipe $(folders a)
storage_returns
run recover $(folders a) --cut a.cut
start $(folders a)
run accept a.cut $([ -n "${CONTROL:-}" ] && echo --none || echo --outcomes receipts.json) && confirm
run health --as auditor --wait 90s
run list a/t/k/ --as auditor
! grep -q k/pay- out || give_up "the cut has kept the payment"
says batch calls.jsonl --rows 1 --name a/bob/pay || fault "nothing of the file is paid, and its second run says: $(cat out)"
echo "ok: the lost file is paid again"
