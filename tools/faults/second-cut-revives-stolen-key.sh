#!/usr/bin/env bash
# Ledger a alone replaces bob's stolen key, and b keeps that deposit. a is cut to before the change, and bars the key. It is then cut again
# from the same backup. The key must stay barred. CONTROL=1 leaves out the second cut.
SEATS=${SEATS:-4} CALLTREE=${1:+$(realpath "$1")}
source "$(dirname "$0")/cuts.inc"

found a b
[ -n "${QUIET:-}" ] || run call a/t.go '{"path": ["b"]}' --as bob
run call a/t.fund {} --as bob
sleep 1
crash a3
run validator backup a3 backup.tar.gz
start a3
mkdir fresh change
run member init bob fresh
run propose member a fresh/members/bob.json --as auditor --out change/a.proposal
approve change
run enact change
says call a/t.spend {} --as bob && give_up "the old key still signs"
sleep 3
cut_a() {
  crash $(folders a)
  wipe $(folders a)
  rm -rf storage/*
  run recover $(folders a) --from backup.tar.gz --cut "$1"
  start $(folders a)
  reopen "$1"
  echo "health passes: $(tail -n 3 out)"
}
cut_a first.cut
says call a/t.spend {} --as bob && fault "the stolen key signs after one cut: $(cat out)"
[ -n "${CONTROL:-}" ] || cut_a second.cut
says call a/t.spend {} --as bob && fault "the stolen key has spent bob's money after the second cut: $(cat out)"
echo "ok: $(tail -n 1 out)"
