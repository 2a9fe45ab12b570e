#!/usr/bin/env bash
# --receipt adds only to a file of receipts, but takes the file of a cut for one. The cut can then no longer be read.
# CONTROL=1: the receipt goes to a file of its own.
SEATS=4 CALLTREE=${1:-${CALLTREE:-}}
source "$(dirname "$0")/cuts.inc"

found a
await_shipment a
crash $(folders a)
run recover a0 a1 a2 a3 --cut a.cut
start $(folders a)
run accept a.cut --none && confirm
run health --as auditor --wait 60s
target=a.cut
[ -z "${CONTROL:-}" ] || target=a.receipt
says call a/t.go '{"path": []}' --as bob --receipt $target
says accept a.cut --none || fault "after a call with --receipt $target, the cut cannot be read: $(tail -n 1 out)"
echo "ok: the cut is as it was"
