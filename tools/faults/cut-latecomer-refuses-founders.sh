#!/usr/bin/env bash
# Ledger c joins founders a and b on the binary of e06120f6 ($2), whose runbook gives it no proposal of its own. They are
# upgraded, and c is cut before its switch, and loses nothing.
# Once `health` passes, the founders' calls must reach it again. CONTROL=1: c has enacted some proposal before.
# c has no contract t, so a call that reaches it is rejected. One with Go contracts in its genesis would run those.
SEATS=4
source "$(dirname "$0")/unfit.inc"
reaches() { says call a/t.go '{"path": ["c"]}' --as bob --patience 15s --json; grep -q 'has no contract t' out; }

present=$calltree calltree=$old
found a b
for v in $(folders c); do new_validator "$v" c --ledger-genesis c.pb; done
printf 'members = ["net/members/bob.json"]\nauditors = ["net/members/auditor.json"]\n[[ledger]]\nname = "c"\nvalidators = [%s]\n' \
  "$(printf '"%s/public.json",' $(folders c))" >join.toml
run genesis assemble --joining join.toml c.pb
mkdir -p net/ledgers && cp c.pb net/ledgers
for v in $(folders c); do cp c.pb "$v" && start "$v"; done
run health c --as auditor --wait 60s
decree ledger c.pb
[ -z "${CONTROL:-}" ] || decree limits --id-retention 2h
reaches || give_up "a's call did not reach c: $(cat out)"

calltree=$present
crash $(folders c)
restart $(folders a) $(folders b)
switch a && switch b
run recover $(folders c) --cut c.cut
start $(folders c)
reopen c.cut
reaches || fault "health passes, and c refuses its founders: $(tail -n 1 out)"
echo "ok: c deals with its founders again"
