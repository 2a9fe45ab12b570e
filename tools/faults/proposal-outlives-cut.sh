#!/usr/bin/env bash
# docs/operating.md: "A cut voids every open proposal." A ledger in format 4, on the binary of e06120f6 ($2), is backed up.
# It admits erin, and removes her. It then loses
# its folders, and goes on by a cut that bars her key. Anyone with the old file enacts it again, with no new approval, and she can call.
# EPOCH=1: the ledger is in format 5, the proposal follows a rotation, and the keys come from sealed copies that are older than that.
# CONTROL=1: format 5, and no rotation.
SEATS=4
[ -n "${EPOCH:-}${CONTROL:-}" ] || FORMAT=4 SEATS=7
source "$(dirname "$0")/operators.inc"
present=$calltree calltree=${2:?give the earlier release}
UNSHIPPED=1 found a
for member in erin fred gus; do run member init $member net; done
run call a/t.go '{"path": []}' --as bob
stop a0
calltree=$present run validator backup a0 a0.tar.gz
start a0
mkdir sealed
for v in $(folders a); do tar -c --exclude data --exclude '*.mark' --exclude '*.farewell' $v | tar -x -C sealed; done
run health --as auditor --wait 60s
if [ -n "${EPOCH:-}" ] && [ -z "${CONTROL:-}" ]; then
  new_validator a9 a
  enact_on a rotation 3 a9/public.json
  start a9
  for _ in $(seq 60); do says describe a --as auditor && grep -Eq '^Seat 3 +a9 ' out && break; sleep 1; done
  grep -Eq '^Seat 3 +a9 ' out || give_up "the rotation has not ended"
  run health --as auditor --wait 60s
fi
enact_on a member net/members/fred.json
enact_on a member net/members/erin.json
cp -r proposals old
enact_on a removal erin
crash "${!pid[@]}"
calltree=$present
wipe $(folders a)
[ -z "${EPOCH:-}" ] || { rm -rf a[0-9] cache && cp -a sealed/* .; }
run recover $(folders a) --from a0.tar.gz --cut a.cut --bar net/members/erin.json
start $(folders a)
run accept a.cut --none && confirm
run health --as auditor --wait 60s
enact_on a member net/members/gus.json
[ -z "${EPOCH:-}" ] || enact_on a member net/members/fred.json
says call a/t.go '{"path": []}' --as erin --id before --timeout 5s && give_up "erin is a member already"
show enact old --timeout 15s
says call a/t.go '{"path": []}' --as erin --id deal --timeout 10s
has_deal a && fault "a proposal from before the cut has admitted erin, who was removed and whose key the cut bars, and she has committed a call"
echo "ok: the old proposal is void"
