#!/usr/bin/env bash
# Ledgers c and d join later. c registers d, which never registers c, and `health` passes. After a cut of c, the runbook's steps and
# the advice of `health` must open it, as they do past a founder that never registered it. CONTROL=1: d registers c.
SEATS=${SEATS:-4} CALLTREE=${1:+$(realpath "$1")}
source "$(dirname "$0")/cuts.inc"
on() { rm -rf change && mkdir change && run propose "$2" "$1" "${@:3}" --as auditor --out "change/$1.proposal" && approve change && run enact change; }

found a
for l in c d; do
  for v in $(folders $l); do new_validator "$v" $l --ledger-genesis $l.pb; done
  printf 'members = ["net/members/bob.json"]\nauditors = ["net/members/auditor.json"]\n[[ledger]]\nname = "%s"\nvalidators = [%s]\n' \
    $l "$(printf '"%s/public.json",' $(folders $l))" >join.toml
  run genesis assemble --joining join.toml $l.pb
  mkdir -p net/ledgers && cp $l.pb net/ledgers
  for v in $(folders $l); do cp $l.pb "$v" && start "$v"; done
  on a ledger $l.pb
  says health $l --wait 30s
  on $l ledger a
  run health --as auditor --wait 60s
done
on c ledger d.pb
[ -z "${CONTROL:-}" ] || on d ledger c.pb
run health --as auditor --wait 60s
decree contract t --source t.star
run call a/t.go '{"path": ["c"]}' --as bob
sleep 15 # It has a checkpoint by then.

crash $(folders c)
run recover $(folders c) --cut c.cut
start $(folders c)
step accept c.cut --none
decree cut c.cut && confirm
says health --as auditor --wait 15s || { tail -n 2 out; decree cut c && confirm; }
step health --as auditor --wait 15s
step call a/t.go '{"path": ["c"]}' --as bob
echo "ok: c has opened"
