#!/usr/bin/env bash
# A cut loses the whole run of a file with no ids, one of whose lines is a deal that another ledger has applied. When the file is
# run again, that line must be called split and the other paid. CONTROL=1 keeps both lines on the root.
SEATS=${SEATS:-4} CALLTREE=${1:+$(realpath "$1")}
source "$(dirname "$0")/cuts.inc"

found a b
printf '{"method":"a/t.go","args":{"path":[%s]}}\n' "" "$([ -n "${CONTROL:-}" ] || echo '"b"')" >calls.jsonl
await_shipment a
storage_fails
run batch calls.jsonl --rows 2 --name a/bob/pay
crash $(folders a)
wipe $(folders a)
storage_returns
run recover $(folders a) --cut a.cut
start $(folders a)
reopen a.cut
run list a/t/k/ --as auditor
! grep -q k/pay- out || give_up "the cut has kept a payment"
"$calltree" batch calls.jsonl --rows 2 --name a/bob/pay >said 2>&1
code=$?
run list a/t/k/ --as auditor
grep -q k/pay- out || fault "the lost line is not paid, and the second run exited with $code: $(head -n 1 said)"
echo "ok: the lost line is paid, and the run exited with $code"
