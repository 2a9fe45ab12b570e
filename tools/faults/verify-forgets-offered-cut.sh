#!/usr/bin/env bash
# A cut loses a payment. A member who has not accepted the cut runs verify, which learns of it and fails the receipt. Then the
# validators are down, and the same command passes that receipt. CONTROL=1: the member accepts the cut first.
CALLTREE=${1:+$(realpath "$1")}
source "$(dirname "$0")/cuts.inc"
found a
all=($(folders a))
run call a/t.fund --as bob
await_shipment a
storage_fails
run call a/t.spend --as bob --id first --receipt first.receipt
crash "${all[@]}"
wipe "${all[@]}"
storage_returns
cp -a net member
run recover "${all[@]}" --cut a.cut
start "${all[@]}"
run accept a.cut --none && confirm
run health --as auditor --wait 90s
[ -z "${CONTROL:-}" ] || run accept a.cut --none --network member
says verify first.receipt --network member && fault "the lost receipt verifies while the ledger runs"
cat out
crash "${all[@]}"
says verify first.receipt --network member && fault "verify had failed the lost receipt, and now exits with 0: $(cat out)"
echo "ok: the lost receipt still fails"
