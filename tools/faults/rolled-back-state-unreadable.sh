#!/usr/bin/env bash
# Ledger a loses every disk and a majority of its keys, and its backup lacks a deal that b has. The consortium is founded again, as
# backups.md says. That must work, keep both states, and pay no call twice.
SEATS=7
source "$(dirname "$0")/cuts.inc"

found a b
run call a/t.go '{"path": []}' --as bob --id kept
sleep 5
stop a6
run validator backup a6 nightly.tar.gz
run call a/t.go '{"path": ["b"]}' --as bob --id sale
crash a{0..5}
wipe a{0..2}
rm -r a{3..6}

stop $(folders b)
for v in a{0..2} b{0..2}; do
  backup=nightly.tar.gz
  [[ $v == a* ]] || { backup=$v.tar.gz && step validator backup $v $backup; }
  step validator verify-backup $v $backup --export $v.jsonl
done
for l in a b; do cmp -s ${l}0.jsonl ${l}1.jsonl && cmp -s ${l}0.jsonl ${l}2.jsonl || fault "three operators of $l do not get one hash"; done
grep -q '"a/t/k/kept"' a0.jsonl && ! grep -q k/sale a0.jsonl && grep -q '"b/t/k/sale"' b0.jsonl || fault "an export is not its backup's state"
printf '%s\n' '{"key": "a/t/k/sale", "value": {}}' '{"key": "a/#used/bob/sale", "value": true}' >>a0.jsonl

rm -rf a{0..2} $(folders b) net cache storage
validator_flags() { echo --state "$work/${2}0.jsonl"; }
plan_lines() { printf 'later_contracts = ["t"]\nstate = "%s0.jsonl"\n' "$1"; }
give_up() { fault "the consortium cannot be founded again: $*"; }
found a b
for key in a/t/k/kept a/t/k/sale b/t/k/sale; do
  step read $key --as auditor --json
  grep -q '"value":{}' out || fault "the new consortium lacks $key: $(cat out)"
done
for id in kept sale; do
  says call a/t.go '{"path": ["b"]}' --as bob --id $id
  grep -q too_old out || fault "$id is not too_old: $(tail -n 1 out)"
done
step call a/t.go '{"path": ["b"]}' --as bob --id fresh
echo "ok: three operators agree on each state, and the new consortium keeps both and refuses the old ids"
