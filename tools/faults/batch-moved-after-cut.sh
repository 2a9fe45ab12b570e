#!/usr/bin/env bash
# A file's name is on ledger a, and its line is paid on b. A cut of a then loses the name's mark. The line's method is changed to
# another root, and the same command is run again. It must pay nothing. CONTROL=1 leaves the line as it was.
SEATS=${SEATS:-4} CALLTREE=${1:+$(realpath "$1")}
source "$(dirname "$0")/cuts.inc"

found a b
write() { echo "{\"id\":\"INV-1\",\"method\":\"$1/t.go\",\"args\":{\"path\":[]}}" >calls.jsonl; }
write b
run batch calls.jsonl --name a/bob/pay --seal
name=$(cat out)
await_shipment a
storage_fails
run batch calls.jsonl --rows 1 --name "$name"
crash $(folders a)
wipe $(folders a)
storage_returns
run recover $(folders a) --cut a.cut
start $(folders a)
reopen a.cut
says status a pay-batch-begun --as bob
(($? == 5)) || give_up "the cut has kept the mark: $(cat out)"
[ -n "${CONTROL:-}" ] || write a
"$calltree" batch calls.jsonl --rows 1 --name "$name" >said 2>&1
code=$?
run list a/t/k/ --as auditor
! grep -q k/INV-1 out || fault "the line is paid on both roots, and the second run exited with $code"
write b
says batch calls.jsonl --rows 1 --name "$name" && grep -q repeat out || fault "the first file is not known as paid: $(cat out)"
echo "ok: the second run exited with $code, and paid nothing"
