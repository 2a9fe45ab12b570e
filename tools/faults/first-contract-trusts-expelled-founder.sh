#!/usr/bin/env bash
# Founder a has expelled b. Ledger c joins later, and deploys its contract before it registers anyone. It must take no call of b's.
# CONTROL=1: b is not expelled, and its call must commit.
SEATS=${SEATS:-4} CALLTREE=${1:-${CALLTREE:-}}
source "$(dirname "$0")/cuts.inc"
decree_on() { # LEDGER KIND ARGUMENTS...
  rm -rf one && mkdir one
  run propose "$2" "$1" "${@:3}" --as auditor --out "one/$1.proposal"
  approve one
  run enact one
}

found a b
[ -n "${CONTROL:-}" ] || decree_on a expel b
for v in $(folders c); do new_validator "$v" c --ledger-genesis c.pb; done
printf 'members = ["net/members/bob.json"]\nauditors = ["net/members/auditor.json"]\n[[ledger]]\nname = "c"\nvalidators = [%s]\n' \
  "$(printf '"%s/public.json",' $(folders c))" >join.toml
run genesis assemble --joining join.toml c.pb
mkdir -p net/ledgers && cp c.pb net/ledgers
for v in $(folders c); do cp c.pb "$v" && start "$v"; done
run health --as auditor --wait 60s
decree_on b ledger c.pb
decree_on c contract t --source t.star
if [ -n "${CONTROL:-}" ]; then
  step call b/t.go '{"path": ["c"]}' --as bob
else
  says call b/t.go '{"path": ["c"]}' --as bob --patience 5s
  (($? == 4)) || fault "the expelled founder's call was not refused: $(head -n 3 out)"
fi
echo "ok: c deals with b just if a does"
