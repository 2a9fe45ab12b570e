#!/usr/bin/env bash
# A folder has only a delegate's key, and its call is rejected in a block that a cut loses. An operator then runs `describe` with that
# folder and its own validator. The folder must still refuse calls until somebody gives it --outcomes or --none, since the rejected
# call would otherwise run. CONTROL=1: the operator does not use that folder.
CALLTREE=${1:-} SEATS=${SEATS:-4}
source "$(dirname "$0")/cuts.inc"
all=$(folders a)

found a
run call a/t.fund --as bob && run call a/t.spend --as bob
run delegate add clerk --as bob --method 'a/t.*' --expires 720h
mkdir -p desk/members && cp net/genesis.pb desk && cp -a net/members/bob desk/members
await_shipment a
storage_fails
says call a/t.spend --as bob/clerk --id INV-1 --network desk --json
(($? == 3)) || give_up "the call was not rejected: $(cat out)"
head -n 1 out >outcomes.json
crash $all
storage_returns
wipe $all
run recover $all --cut a.cut
start $all
run accept a.cut --outcomes outcomes.json
[ -n "${CONTROL:-}" ] || { sleep 5; says describe a --validator a1 --network desk; }
confirm
run health --as auditor --wait 60s
run delegate renew clerk --as bob --expires 720h
run call a/t.fund --as bob
says call a/t.spend --as bob/clerk --id INV-1 --network desk && fault "the rejected call has committed, and its folder never ran accept"
echo "ok: $(tail -n 1 out | cut -c1-200)"
