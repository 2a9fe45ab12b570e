#!/usr/bin/env bash
# Carol has two keys. She is removed in a block that a cut loses, and the peer has that deposit. While the ledger is closed, operators draft
# the retirement of her old key. They enact it once the deposit has barred her. She must commit no call. CONTROL=1 enacts it before that.
SEATS=4 CALLTREE=${1:+$(realpath "$1")}
source "$(dirname "$0")/cuts.inc"
enact() { rm -rf step && mkdir step && run propose "$@" --as auditor --out step/a.proposal && approve step && run enact step; }

found a b
run member init carol net
enact member a net/members/carol.json
mkdir fresh key
run member init carol fresh
enact key a fresh/members/carol.json
cp fresh/members/carol.* net/members
await_shipment a
storage_fails
enact removal a carol
run call a/t.go '{"path": ["b"]}' --as bob
crash $(folders a)
wipe $(folders a)
storage_returns
run recover $(folders a) --cut a.cut
start $(folders a)
step accept a.cut --none
until says health a --as auditor; grep -q " 4/4 " out; do ((SECONDS < 120)) || give_up "$(cat out)"; sleep 0.5; done
step propose retirement a carol --validator a0 --out key/a.proposal
approve key
[ -z "${CONTROL:-}" ] || run enact key
reopen a.cut
says call a/t.go '{"path": []}' --as carol --patience 2s --timeout 5s && give_up "the deposit has not barred the key"
says enact key || grep -q carol out || give_up "$(cat out)"
says call a/t.go '{"path": []}' --as carol --patience 2s --timeout 5s && fault "carol was removed, and then barred, but a retirement of her old key has admitted her"
echo "ok: carol stays out"
