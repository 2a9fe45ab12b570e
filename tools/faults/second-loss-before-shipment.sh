#!/usr/bin/env bash
# Ledger a goes on by a cut, confirms a payment, and loses every folder again before any of the new epoch has been shipped.
# The old cut must be refused, and a new one must name the payment's receipt. With CASE=rotation, a seat has changed hands too.
# With CASE=sealed, the keys come from a copy that is older than the first cut. The second is then its rival, and a third
# must supersede it.
source "$(dirname "$0")/cuts.inc"

found a b
run call a/t.fund --as bob
await_shipment a
all=($(folders a))
crash "${all[@]}"
wipe "${all[@]}"
step recover "${all[@]}" --cut first.cut
storage_fails
start "${all[@]}"
reopen first.cut
if [[ ${CASE:-} == rotation ]]; then
  new_validator newcomer a
  run propose rotation a $((seats - 1)) newcomer/public.json --as auditor --out rotation.proposal
  for v in "${all[@]}"; do run approve rotation.proposal --validator "$v"; done
  run enact rotation.proposal
  start newcomer
  until=$((SECONDS + 90))
  while [ -f "${all[-1]}/node.key" ]; do
    ((SECONDS < until)) || give_up "the seat has not changed hands"
    sleep 0.5
  done
  crash "${all[-1]}"
  all[-1]=newcomer
fi
run call a/t.spend --as bob --id first --receipt first.receipt
crash "${all[@]}"
wipe "${all[@]}"
storage_returns
[[ ${CASE:-} != sealed ]] || for v in "${all[@]}"; do rm -r "$v"/node.key.*; done

says recover "${all[@]}" --cut first.cut && fault "the old cut has been entered again"
step recover "${all[@]}" --cut second.cut
cmp -s first.cut second.cut && fault "the new cut is the old one"
if [[ ${CASE:-} == sealed ]]; then
  says accept second.cut --none && fault "a rival of the first cut has been accepted"
  rm second.cut
  step recover "${all[@]}" --cut second.cut --supersede first.cut
fi
start "${all[@]}"
reopen second.cut
says verify first.receipt && fault "the receipt of the lost payment verifies"
grep -q 'beyond the cut' out || fault "verify says: $(cat out)"
step call b/t.go '{"path": ["a"]}' --as bob --id after0-b-a
echo "ok: the second cut ends the last epoch, and names the lost payment"
