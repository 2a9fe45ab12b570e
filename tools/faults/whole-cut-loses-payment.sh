#!/usr/bin/env bash
# Every validator loses its state/, and keeps its order/ and archive/. The last backup is a file that is older than their logs of
# blocks. The runbook's step 3 rightly says BLOCKS ARE MISSING and fails, but it has filled the folders all the same, and moved away
# the archives that showed the loss. Step 5 then drafts a cut that says "Nothing is missing", and all sign it. Bob's receipted payment
# is gone, he is told to repeat nothing, and he spends the same 100 again. CONTROL=1: step 3 is run with --dry-run.
SEATS=4 UNSHIPPED=1 SETTING='block_log_mib = 1'
source "$(dirname "$0")/operators.inc"
found a
run call a/t.fund '{}' --as bob
sleep 7
run validator backup a0 night.tar.gz
prune $(folders a)
run call a/t.spend '{}' --as bob --id pay --receipt pay.receipt
sleep 1
crash $(folders a)
for v in $(folders a); do rm -rf $v/data/state; done
sources="--from night.tar.gz --trust a0/public.json $(printf -- '--from %s ' $(folders a))"
for v in $(folders a); do says recover $v $sources ${CONTROL:+--dry-run} && give_up "nothing is lost"; done
for v in $(folders a) $(folders a); do run recover $v $sources --cut a.cut; done
start $(folders a)
run accept a.cut --none && confirm
grep -q 'BLOCKS MAY BE MISSING' out || fault "accept does not admit the loss: $(cat out)"
step health --as auditor --wait 60s
if says verify pay.receipt; then
  says call a/t.spend '{}' --as bob --id again
  (($? == 3)) || fault "bob's receipt verifies, and his second payment says: $(cat out)"
  echo "ok: the payment stands"
else
  grep -q 'beyond the cut' out || fault "verify says: $(tail -n 2 out)"
  echo "ok: the cut admits its loss, and verify names the lost payment"
fi
