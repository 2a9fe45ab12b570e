#!/usr/bin/env bash
# Ledger c has joined by the runbook, which gives it no proposal of its own, and deals with everyone. While founder d is down,
# operators remove a member on the ledgers that are up. CONTROL=1: d is up.
SEATS=4 CALLTREE=${1:+$(realpath "$1")}
source "$(dirname "$0")/cuts.inc"

found a d
for v in $(folders c); do new_validator "$v" c --ledger-genesis c.pb; done
printf 'members = ["net/members/bob.json"]\nauditors = ["net/members/auditor.json"]\n[[ledger]]\nname = "c"\nvalidators = [%s]\n' \
  "$(printf '"%s/public.json",' $(folders c))" >join.toml
run genesis assemble --joining join.toml c.pb
mkdir -p net/ledgers && cp c.pb net/ledgers
for v in $(folders c); do cp c.pb "$v" && start "$v"; done
run health c --as auditor --wait 60s
decree ledger c.pb
run health --as auditor --wait 60s

[ -n "${CONTROL:-}" ] || crash $(folders d)
step propose removal a,c bob --as auditor --out removal
approve removal
step enact removal
echo "ok: the member is removed"
