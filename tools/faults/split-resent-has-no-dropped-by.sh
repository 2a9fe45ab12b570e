#!/usr/bin/env bash
# A deal commits on a and b, and its root a then loses it in a cut. A Go program sends it again under its id, as errors.md says, and
# gets ErrSplit. The outcome's DroppedBy must name the ledger that lacks the deal. With CONTROL=1 it is b that loses it.
SEATS=4
CALLTREE=${1:+$(realpath "$1")}
source "$(dirname "$0")/cuts.inc"
step() { run "$@"; }
must go build -C "$checkout" -o "$work/resend" ./tools/faults/resend
lost=a
[ -z "${CONTROL:-}" ] || lost=b
found a b
await_shipment $lost
storage_fails
run call a/t.go '{"path":["b"]}' --as bob --id deal
crash $(folders $lost)
wipe $(folders $lost)
storage_returns
run recover $(folders $lost) --cut lost.cut
start $(folders $lost)
run accept lost.cut --none
decree cut lost.cut && confirm
says health --as auditor --wait 60s
run call a/t.go '{"path":["b"]}' --as bob --id later
must ./resend
cat out
grep -q "split=true .*DroppedBy=\[$lost\]" out || fault "$lost has lost the deal, and the program sees: $(cat out)"
echo ok
