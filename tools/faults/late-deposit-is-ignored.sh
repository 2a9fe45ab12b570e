#!/usr/bin/env bash
# Ledger a alone replaces bob's stolen key, and b keeps that deposit. a is cut to before the change while b is down, and opens without b,
# as the runbook allows. Once b is back and level, the key must be barred. CONTROL=1 has a wait for b.
SEATS=${SEATS:-4} CALLTREE=${1:+$(realpath "$1")}
source "$(dirname "$0")/cuts.inc"
on() { rm -rf change && mkdir change && run propose "$2" "$1" "${@:3}" --as auditor --out "change/$1.proposal" && approve change && run enact change; }

found a b
run call a/t.go '{"path": ["b"]}' --as bob
run call a/t.fund {} --as bob
sleep 1
crash a3
run validator backup a3 backup.tar.gz
start a3
mkdir fresh
run member init bob fresh
on a member fresh/members/bob.json
says call a/t.spend {} --as bob && give_up "the old key still signs"
sleep 3
crash $(folders a)
wipe $(folders a)
rm -rf storage/*
run recover $(folders a) --from backup.tar.gz --cut a.cut
crash $(folders b)
start $(folders a)
run accept a.cut --none
until says propose expel a b --as auditor --out probe; do ((SECONDS < 120)) || give_up "a did not start: $(cat out)"; done
[ -n "${CONTROL:-}" ] || { on a expel b && confirm; }
start $(folders b)
run call b/t.fund {} --as bob
on b cut a.cut
[ -n "${CONTROL:-}" ] || on a ledger b
confirm
run health --as auditor --wait 90s
echo "health passes: $(tail -n 3 out)"
says call a/t.spend {} --as bob && fault "b had heard of the change, and yet the stolen key has spent bob's money: $(cat out)"
echo "ok: $(tail -n 1 out)"
