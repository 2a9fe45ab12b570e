#!/usr/bin/env bash
# A proposal of format 4 has only a number, so it comes to life when the ledger's count reaches that. The binary of 397c831 ($2) drafts
# one that gives bob a key which is then stolen. Neither before the switch nor after it may that key get in.
source "$(dirname "$0")/unfit.inc"

by_old found_a
run member init bob stolen && run member init bob third
cp net/genesis.pb stolen && cp net/genesis.pb third
by_old run propose member a stolen/members/bob.json --as auditor --out outdated
for v in $(folders a); do by_old run approve outdated --validator "$v"; done
restart $(folders a)
told_to_switch enact outdated
told_to_switch propose member @all stolen/members/bob.json --as auditor --out round
switch a
says enact outdated
govern member a third/members/bob.json
says enact outdated
says call a/t.go '{"path": []}' --network stolen --as bob --timeout 10s && fault "the stolen key commits calls"
step call a/t.go '{"path": []}' --network third --as bob
echo "ok: the outdated proposal changed nothing"
