#!/usr/bin/env bash
# A deal of a's commits on b and c, and c forgets its proof. Ledgers a and b then lose their folders. The backup of a is from before the
# deal, and that of b still holds it. Ledger c tells a of the commit, with no proof, and b takes that for an abort. The outcome says that
# only a has dropped the deal. CONTROL=1: b is down from its vote on, so c still has the proof.
SEATS=${SEATS:-4}
source "$(dirname "$0")/operators.inc"
found a b c
await_shipment a
cp -a storage/a a.kept
run call a/t.each '{"path": ["b", "c"]}' --as bob
signal STOP c
"$calltree" call a/t.each '{"path": ["b", "c"]}' --as bob --id deal --timeout 5s >called 2>&1 & caller=$!
sleep .8
crash $(folders b)
signal CONT c
wait $caller
has_deal c || give_up "c has not applied the deal: $(cat called)"
cp -a storage/b b.kept
if [ -z "${CONTROL:-}" ]; then
  start $(folders b)
  run health --as auditor --wait 60s
  for _ in 1 2 3; do run call a/t.each '{"path": ["b", "c"]}' --as bob; done
  has_deal b || give_up "b has not applied the deal"
  crash $(folders b)
fi
crash $(folders a)
for l in a b; do
  wipe $(folders $l)
  rm -rf storage/$l && mv $l.kept storage/$l
  run recover $(folders $l) --cut $l.cut
  start $(folders $l)
done
run accept a.cut b.cut --none
for _ in $(seq 60); do [ "$(trees b)" = 1 ] && break; sleep .5; done
[ "$(trees b)" = 1 ] || give_up "b does not hold the deal: $(cat out)"
decree cut a.cut b.cut && confirm
want_open a b
show health --as auditor --wait 30s; healthy=$?
for _ in $(seq 30); do [ "$(trees b)" = 0 ] && break; sleep 1; done
[ "$(trees b)" = 0 ] || { echo "ok: b keeps the tree in doubt"; exit 0; }
has_deal b && { echo "ok: b has committed the deal"; exit 0; }
show call a/t.each '{"path": ["b", "c"]}' --as bob --id deal
for l in a b; do says events $l --as bob --json; grep '"name":"split".*"id":"deal"' out; done >splits
cat splits
grep -q '"dropped_by":"b"' splits && { echo "ok: b is named as having dropped the deal"; exit 0; }
fault "b has aborted a committed deal that it still held, and no history names b as having dropped it; health exits $healthy"
