#!/usr/bin/env bash
# A participant loses a deal with a default id, and is down until the root has forgotten that id. The root still has its record of the commit,
# so its history must name the split. CONTROL=1 ends the outage before the id is forgotten.
# The id's date, the draft's life and the retention are chosen so that forgetting takes seconds, and not an hour and a half.
CALLTREE=${1:+$(realpath "$1")} SEATS=4 FORMAT=$'7\nlimits = {id_retention = "10s"}'
source "$(dirname "$0")/cuts.inc"

found a b
all=($(folders b))
sleep 1
crash b3
run validator backup b3 backup.tar.gz
age=1795
[ -z "${CONTROL:-}" ] || age=0
date=$(printf %012x $((($(date +%s) - age) * 1000)))
id=${date:0:8}-${date:8}-7000-8000-000000000000
run prepare a/t.go '{"path": ["b"]}' --signers bob --id "$id" --valid-for 8s --out deal.call
run submit deal.call --as bob --receipt deal.receipt
crash b0 b1 b2
wipe "${all[@]}"
rm -r storage/*
sleep 28
run recover "${all[@]}" --from backup.tar.gz --cut b.cut
start "${all[@]}"
reopen b.cut
echo "health passes: $(tail -n 4 out)"
run call a/t.go '{"path": ["b"]}' --as bob --id later
run read "b/t/k/$id" --as auditor --json
grep -q '"value":null' out || give_up "b still has the deal"

says events b --as bob --json
echo "the participant's history has $(grep -c '"split"' out) split events"
says submit deal.call --as bob
echo "sending it again exits with $?: $(tail -n 2 out)"
says verify deal.receipt
echo "verify exits with $?"
says events a --as bob --json
code=$?
((code == 8)) || fault "b has lost the deal, but events on its root exits with $code, and has only: $(grep "$id" out | cut -c1-300)"
echo "ok: the root's history names the split"
