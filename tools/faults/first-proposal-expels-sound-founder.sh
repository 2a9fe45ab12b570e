#!/usr/bin/env bash
# Founders a and d have expelled b, and b has expelled a. Ledger c joins, and its first proposal names the founders.
# That must not expel a on b's word alone. CONTROL=1: b does not expel a.
SEATS=4 CALLTREE=${1:+$(realpath "$1")}
source "$(dirname "$0")/cuts.inc"
decree_on() { # LEDGER KIND ARGUMENTS...
  rm -rf one && mkdir one
  run propose "$2" "$1" "${@:3}" --as auditor --out "one/$1.proposal"
  cp out proposed
  approve one
  run enact one
}
found a b d
decree_on a expel b
decree_on d expel b
[ -n "${CONTROL:-}" ] || decree_on b expel a
for v in $(folders c); do new_validator "$v" c --ledger-genesis c.pb; done
printf 'members = ["net/members/bob.json"]\nauditors = ["net/members/auditor.json"]\n[[ledger]]\nname = "c"\nvalidators = [%s]\n' \
  "$(printf '"%s/public.json",' $(folders c))" >join.toml
run genesis assemble --joining join.toml c.pb
mkdir -p net/ledgers && cp c.pb net/ledgers
for v in $(folders c); do cp c.pb "$v" && start "$v"; done
run health c --as auditor --wait 60s
decree_on a ledger c.pb
decree_on c ledger c.pb
grep -i 'expel\|trust\|answer' proposed
! grep -q 'trust the founder "b"' proposed || fault "c trusts b, which both other founders have expelled"
decree_on c contract t --source t.star
step call a/t.go '{"path": ["c"]}' --as bob --patience 3s
echo "ok: c deals with a"
