#!/usr/bin/env bash
# Ledger c joins later, and only a registers it. The two are cut together, and a loses that registration. One round of the runbook's
# proposals must open both. CONTROL=1: a keeps the registration, and b registers c too.
SEATS=${SEATS:-4} CALLTREE=${1:-${CALLTREE:-}}
source "$(dirname "$0")/cuts.inc"

found a b
await_shipment a
[ -n "${CONTROL:-}" ] || storage_fails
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
mkdir deploy
run propose contract c t --source t.star --as auditor --out deploy/c.proposal
approve deploy
run enact deploy
run call a/t.go '{"path": ["c"]}' --as bob
[ -z "${CONTROL:-}" ] || await_shipment a

crash $(folders a) $(folders c)
wipe $(folders a)
[ -n "${CONTROL:-}" ] || storage_returns
for l in a c; do run recover $(folders $l) --cut $l.cut; done
start $(folders a) $(folders c)
step accept a.cut c.cut --none
decree cut a.cut c.cut && confirm
step health --as auditor --wait 40s
step call a/t.go '{"path": ["c"]}' --as bob
echo "ok: one round has opened both"
