#!/usr/bin/env bash
# A ledger gains a seat, and a member renews its receipts, as it is told to. Then a cut loses that handover, but keeps the block
# of the call KEPT. Its genuine receipt is now refused as one that retired validators have forged, and `renew` cannot mend it.
# `verify` stops there, so it never names the lost receipt that follows in the file. CONTROL=1: the member has not renewed them.
source "$(dirname "$0")/accounts.inc"
found a
run call a/t.go '{"path": []}' --as bob --id KEPT --receipt kept
await_shipment a
storage_fails
run call a/t.go '{"path": []}' --as bob --id LOST --receipt lost
# An anchor is a path to one peak of the epoch's blocks. These make sure that the lost blocks have changed the peak of KEPT.
for _ in $(seq 40); do run call a/t.go '{"path": []}' --as bob; done
newcomer=a$seats
new_validator $newcomer a
mkdir grow
run propose add-seat a $newcomer/public.json --as auditor --out grow/a.proposal
approve grow
start $newcomer
for _ in $(seq 30); do says enact grow/a.proposal && break; sleep 1; done
seats=$((seats + 1))
for _ in $(seq 60); do says health --as auditor; grep -q "$seats/$seats" out && break; sleep 1; done
grep -q "$seats/$seats" out || give_up "the ledger has not grown: $(cat out)"
if [ -z "${CONTROL:-}" ]; then
  for file in kept lost; do run renew $file renewed && mv renewed $file; done
fi
run verify kept

crash $(folders a)
wipe $(folders a)
storage_returns
run recover $(folders a) --cut a.cut
start $(folders a)
run accept a.cut --none && confirm
run health --as auditor --wait 90s
run status a KEPT --as bob

cat kept lost >both
says verify both; grep -q 'call LOST.*beyond the cut' out; unnamed=$?
says verify kept; verified=$? said=$(tail -n 1 out)
((verified == 0)) || { says renew kept again && says verify again; } ||
  fault "KEPT stands, but its receipt is refused, and cannot be renewed: $said. LOST is named: $( ((unnamed)) && echo no || echo yes)"
((unnamed == 0)) || fault "verify has not named the lost receipt"
echo "ok: the kept receipt verifies, and the lost one is named"
