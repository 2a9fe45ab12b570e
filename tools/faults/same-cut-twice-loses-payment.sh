#!/usr/bin/env bash
# Ledger a loses every folder, and goes on by a cut while its storage is down. Bob spends his 100, and keeps the receipt. The machines
# are lost again, and are set up from the copy of keys and settings that was sealed before the first loss. recover then drafts a cut
# from the same state. Nobody may take it for the first: bob's receipt must not verify, and he must not spend the same 100 again,
# until a third cut has superseded both and has said what is lost. PEER=b adds a ledger.
# CONTROL=1: the copy of the keys is renewed after the first cut, so the second follows it.
source "$(dirname "$0")/cuts.inc"
seal() { rm -rf sealed; mkdir sealed; tar -c --exclude=data "${all[@]}" 2>/dev/null | tar -x -C sealed; }

found a ${PEER:-}
all=($(folders a))
open_by() {
  step accept "$1" --none
  [ -z "${PEER:-}" ] || decree cut "$1"
  confirm
  step health --as auditor --wait 90s
}
want_lost() {
  says verify first.receipt && fault "the payment is gone, yet verify passes its receipt"
  grep -q 'beyond the cut' out || fault "verify says: $(cat out)"
}
run call a/t.fund --as bob
await_shipment a
crash "${all[@]}"
seal
wipe "${all[@]}"
run recover "${all[@]}" --cut first.cut
storage_fails
start "${all[@]}"
open_by first.cut
run call a/t.spend --as bob --id first --receipt first.receipt
run verify first.receipt

crash "${all[@]}"
[ -z "${CONTROL:-}" ] || seal
rm -rf "${all[@]}"
cp -a sealed/* .
storage_returns
step recover "${all[@]}" --cut second.cut
cmp -s first.cut second.cut && fault "the second cut is the first, byte for byte"
start "${all[@]}"
last=second.cut
if [ -z "${CONTROL:-}" ]; then
  says call a/t.spend --as bob --id second --timeout 30s && fault "bob has spent the same 100 again"
  grep -q rival out || fault "bob is told: $(cat out)"
  says health --as auditor && fault "health passes"
  says accept second.cut --none && fault "a rival has been accepted"
  grep -q -e --supersede out || fault "accept names no way out: $(cat out)"
  want_lost
  crash "${all[@]}"
  step recover "${all[@]}" --cut third.cut --supersede first.cut
  start "${all[@]}"
  last=third.cut
fi
open_by $last
want_lost
step call a/t.spend --as bob --id second
echo "ok: the lost payment is named, and the ledger goes on"
