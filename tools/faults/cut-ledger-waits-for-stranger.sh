#!/usr/bin/env bash
# Ledger c joins later, and only a registers it. After a cut of c, the runbook's steps must open it, though b cannot accept that
# cut. The two must deal if b registers it after all. CONTROL=1: b registers c at the start.
SEATS=${SEATS:-4} CALLTREE=${1:-${CALLTREE:-}}
source "$(dirname "$0")/cuts.inc"

found a b
for v in $(folders c); do new_validator "$v" c --ledger-genesis c.pb; done
printf 'members = ["net/members/bob.json"]\nauditors = ["net/members/auditor.json"]\n[[ledger]]\nname = "c"\nvalidators = [%s]\n' \
  "$(printf '"%s/public.json",' $(folders c))" >join.toml
run genesis assemble --joining join.toml c.pb
mkdir -p net/ledgers register && cp c.pb net/ledgers
for v in $(folders c); do cp c.pb "$v" && start "$v"; done
for l in a ${CONTROL:+b}; do run propose ledger $l c.pb --as auditor --out register/$l.proposal; done
says health c --wait 30s
run propose ledger c a b --as auditor --out register/c.proposal
approve register
run enact register
run health --as auditor --wait 60s
decree contract t --source t.star
run call a/t.go '{"path": ["c"]}' --as bob
sleep 15 # It has a checkpoint by then.

crash $(folders c)
run recover $(folders c) --cut c.cut
start $(folders c)
step accept c.cut --none
decree cut c.cut && confirm
step health --as auditor --wait 40s
step call a/t.go '{"path": ["c"]}' --as bob
if [ -z "${CONTROL:-}" ]; then
  decree ledger c.pb
  decree cut c.cut && confirm
  step health --as auditor --wait 40s
fi
step call b/t.go '{"path": ["c"]}' --as bob
echo "ok: c has opened"
