#!/usr/bin/env bash
# Ledger b, which joined later, has had a cut, and another handover since. Then c joins by "Add a ledger". Health tells c to
# `propose cut`, which it must be able to enact. CONTROL=1: b has had no handover since its cut.
SEATS=${SEATS:-4} CALLTREE=${1:-${CALLTREE:-}}
source "$(dirname "$0")/cuts.inc"

join() {
  for v in $(folders "$1"); do new_validator "$v" "$1" --ledger-genesis "$1.pb"; done
  printf 'members = ["net/members/bob.json"]\nauditors = ["net/members/auditor.json"]\n[[ledger]]\nname = "%s"\nvalidators = [%s]\n' \
    "$1" "$(printf '"%s/public.json",' $(folders "$1"))" >join.toml
  run genesis assemble --joining join.toml "$1.pb"
  mkdir -p net/ledgers && cp "$1.pb" net/ledgers
  for v in $(folders "$1"); do cp "$1.pb" "$v" && start "$v"; done
  until says export "$1" --as auditor; do
    ((SECONDS < 200)) || give_up "$1 did not start"
    sleep 1
  done
  decree ledger "$1.pb"
}

found a
join b
run health --as auditor --wait 60s
sleep 15 # Both have a checkpoint by then.
crash $(folders b)
step recover $(folders b) --cut b.cut
start $(folders b)
reopen b.cut
for v in $(folders b); do run accept b.cut --none --validator "$v"; done
if [ -z "${CONTROL:-}" ]; then
  decree scheme ed25519
  run health --as auditor --wait 60s
fi

join c
says health --as auditor --wait 10s || { decree cut b.cut && confirm; }
step health --as auditor --wait 60s
echo "ok: c has joined"
