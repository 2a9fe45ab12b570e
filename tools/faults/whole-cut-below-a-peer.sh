#!/usr/bin/env bash
# Four survivors sign a cut. Two of them lie, and run the old epoch on with the three that were only cut off, before ledger b
# has fenced it. The cut must not claim to be whole, and must name the deal as split. A seat then changes hands as usual.
SEATS=7
source "$(dirname "$0")/cuts.inc"

found a b
cp -a net old-net
run call a/t.go '{"path": ["b"]}' --as bob --id before0-a-b
crash $(folders a)
for v in a2 a3; do cp -a $v liar-$v; done
for seat in 4 5 6; do new_validator n$seat a; done
step recover a0 a1 a2 a3 --cut first.cut --seat 4=n4/public.json --seat 5=n5/public.json --seat 6=n6/public.json
! grep -q 'Nothing is missing' out || fault "the cut claims to be whole"

start liar-a2 liar-a3 a4 a5 a6
run call a/t.go '{"path": ["b"]}' --as bob --network old-net --id fork0-a-b --patience 60s --timeout 60s
crash liar-a2 liar-a3 a4 a5 a6
new=(a0 a1 a2 a3 n4 n5 n6)
start "${new[@]}"
step accept first.cut --none
decree cut first.cut && confirm
step health --as auditor --wait 120s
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
echo "ok: the cut names the deal, and a newcomer has followed it"
