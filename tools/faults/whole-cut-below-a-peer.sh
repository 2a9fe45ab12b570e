#!/usr/bin/env bash
# Four survivors sign a whole cut. Two of them lie, and run the old epoch on with the three that were only cut off, before ledger b
# has fenced it. The new set must stay closed, and name b. A second cut admits the loss, and names the deal. A seat then changes
# hands as usual. With FORMAT=4 the ledgers begin in that format.
SEATS=7
source "$(dirname "$0")/cuts.inc"

found a b
cp -a net old-net
run call a/t.go '{"path": ["b"]}' --as bob --id before0-a-b
crash $(folders a)
for v in a2 a3; do cp -a $v liar-$v; done
for seat in 4 5 6; do new_validator n$seat a; done
step recover a0 a1 a2 a3 --cut first.cut --seat 4=n4/public.json --seat 5=n5/public.json --seat 6=n6/public.json
grep -q 'Nothing is missing' out || give_up "the cut is not whole: $(tail -n 5 out)"
if [ -n "${FORMAT:-}" ]; then
  step propose format b --as auditor --out format.proposal
  for v in $(folders b); do step approve format.proposal --validator "$v"; done
  step enact format.proposal
fi

start liar-a2 liar-a3 a4 a5 a6
run call a/t.go '{"path": ["b"]}' --as bob --network old-net --id fork0-a-b --timeout 60s
crash liar-a2 liar-a3 a4 a5 a6
new=(a0 a1 a2 a3 n4 n5 n6)
start "${new[@]}"
step accept first.cut --none
decree cut first.cut && confirm
says health --as auditor --wait 15s && fault "a has opened below a block that b has"
grep -q 'b has.*block' out || fault "health does not name b: $(tail -n 6 out)"

crash "${new[@]}"
step recover "${new[@]}" --cut second.cut
start "${new[@]}"
reopen second.cut
judge
[ "$(cat named)" = fork0-a-b ] || fault "the deals that are named as split are: $(cat named)"

new_validator later a
step propose rotation a 0 later/public.json --as auditor --out rotation.proposal
for v in "${new[@]}"; do step approve rotation.proposal --validator "$v"; done
step enact rotation.proposal
start later
until=$((SECONDS + 90))
while [ -f a0/node.key ]; do
  ((SECONDS < until)) || fault "the seat has not changed hands: $(tail -n 1 later.log)"
  sleep 1
done
step call b/t.go '{"path": ["a"]}' --as bob --id after0-b-a
echo "ok: the whole cut stayed closed, the second names the deal, and a newcomer has followed both"
