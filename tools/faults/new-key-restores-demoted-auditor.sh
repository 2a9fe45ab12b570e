#!/usr/bin/env bash
# Carol's role of auditor is ended in a block that a cut loses, and the peer has that deposit. While the ledger is closed, operators draft a
# new key for her, with no --auditor. They enact it once the deposit has ended the role again. She must not be an auditor.
# CONTROL=1 enacts it before the deposit returns.
SEATS=4 CALLTREE=${1:+$(realpath "$1")}
source "$(dirname "$0")/cuts.inc"
enact() { rm -rf step && mkdir step && run propose "$@" --as auditor --out step/a.proposal && approve step && run enact step; }

found a b
run member init carol net
enact member a net/members/carol.json --auditor
await_shipment a
storage_fails
enact member a net/members/carol.json --auditor=false
run call a/t.go '{"path": ["b"]}' --as bob
crash $(folders a)
wipe $(folders a)
storage_returns
run recover $(folders a) --cut a.cut
start $(folders a)
step accept a.cut --none
until says health a --as auditor; grep -q " 4/4 " out; do ((SECONDS < 120)) || give_up "$(cat out)"; sleep 0.5; done
mkdir fresh key
run member init carol fresh
step propose member a fresh/members/carol.json --validator a0 --out key/a.proposal
approve key
[ -z "${CONTROL:-}" ] || run enact key
reopen a.cut
is_auditor() { run describe a --as auditor --json && grep -q '"name":"carol"[^}]*"auditor":true' out; }
is_auditor && give_up "the deposit has not ended the role"
says enact key || grep -q carol out || give_up "$(cat out)"
cp fresh/members/carol.* net/members
run call a/t.go '{"path": []}' --as bob --id secret
says read a/t/k/secret --as carol && fault "carol reads a new record of bob's, and nobody asked for --auditor"
echo "ok: carol is no auditor"
