#!/usr/bin/env bash
# Three of ledger a's seven validators are lost with their keys, under load. The other four must seat newcomers, and lose nothing.
# The three were only cut off. With two lying survivors they are the old quorum, and must fork nothing. Then they return.
SEATS=7
source "$(dirname "$0")/cuts.inc"

found a b
cp -a net old-net
trade before 100000
until grep -qs '"outcome":"committed"' before.outcomes; do
  kill -0 $trader || give_up "no deal was confirmed: $(tail -n 2 before.log)"
  sleep 0.2
done
sleep 3
crash a4 a5 a6
sleep 2
stop_trade
crash a0 a1 a2 a3
for v in a2 a3; do cp -a $v liar-$v; done

for seat in 4 5 6; do new_validator n$seat a; done
for v in a0 a1 a2 a3; do step validator backup $v $v.tar.gz; done
sources=$(printf -- '--from a%d.tar.gz ' 0 1 2 3)
says recover a0 $sources --cut a.cut --seat 4=n4/public.json --seat 5=n5/public.json --seat 6=n6/public.json
grep -q 'It has 1 of the 4 signatures' out || fault "the draft says: $(tail -n 5 out)"
for v in a1 a2; do says recover $v $sources --cut a.cut; done
for v in a3 a0 a1 a2; do step recover $v $sources --cut a.cut; done
start a0 a1 a2 a3 n4 n5 n6
says call a/t.go '{"path": []}' --as bob --network old-net --timeout 5s && fault "a member who has not accepted the cut has followed it"
reopen a.cut
step call b/t.go '{"path": ["a"]}' --as bob --id after0-b-a
judge
((splits == 0)) || fault "$splits deals are split"
grep '"outcome":"committed"' before.outcomes | grep -o '"id":"[^"]*"' | cut -d'"' -f4 | sort >confirmed
[ -s confirmed ] || give_up "no deal was confirmed: $(tail -n 2 before.log)"
lost=$(sort -u records | comm -13 - confirmed | wc -l)
((lost == 0)) || fault "$lost confirmed deals are lost"

crash a0 a1 a2 a3 n4 n5 n6
start liar-a2 liar-a3 a4 a5 a6
says call a/t.go '{"path": []}' --as bob --network old-net --id fork --receipt fork.receipt --timeout 20s
forked=$?
says call a/t.go '{"path": ["b"]}' --as bob --network old-net --id fork0-a-b --patience 5s --timeout 8s && fault "b has heard the old set"
crash liar-a2 liar-a3
start a0 a1 a2 a3 n4 n5 n6
step health --as auditor --wait 60s
if ((forked == 0)); then
  says verify fork.receipt && fault "the old set's receipt passes"
  grep -q 'beyond the cut' out || fault "verify says: $(tail -n 2 out)"
fi
until=$((SECONDS + 60))
while ls a[456]/node.key >/dev/null 2>&1; do
  ((SECONDS < until)) || fault "the three keep their keys: $(tail -n 1 a4.log)"
  sleep 1
done
step call a/t.go '{"path": ["b"]}' --as bob --id after1-a-b
judge
grep -q fork records && fault "the fork has left a record"
echo "ok: $(wc -l <confirmed) confirmed deals are all there, and the old quorum, which $( ((forked)) && echo stopped || echo ran), forked nothing"
