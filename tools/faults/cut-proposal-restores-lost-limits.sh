#!/usr/bin/env bash
# Ledger c joins in format 6, with no proposal of its own. It switches, lengthens its retention and lowers a cap, and founder a has that
# deposit. A cut loses it all. The founders accept the cut, and c's operators approve their part of `propose cut` last.
# The stricter limits must stand. CONTROL=1 has them approve first.
SEATS=4 FORMAT=6 CALLTREE=${1:+$(realpath "$1")}
source "$(dirname "$0")/cuts.inc"
enact() { rm -rf step && mkdir step && run propose "$@" --as auditor --out "step/$2.proposal" && approve step && run enact step; }
enact_part() { rm -rf part && mkdir part && { [ ! -f accept/$1.proposal ] || { cp accept/$1.proposal part && approve part && step enact part; }; }; }
await() { # TEXT COMMAND...
  local until=$((SECONDS + 60))
  until says "${@:2}"; grep -q "$1" out; do
    ((SECONDS < until)) || give_up "${*:2} said: $(tail -n 3 out)"
    sleep 0.5
  done
}

found a b
new_validator c0 c --ledger-genesis c.pb --backup "$work/storage"
for v in $(folders c | tail -n +2); do new_validator "$v" c --ledger-genesis c.pb; done
printf 'members = ["net/members/bob.json"]\nauditors = ["net/members/auditor.json"]\n[[ledger]]\nname = "c"\nformat = 6\nvalidators = [%s]\n' \
  "$(printf '"%s/public.json",' $(folders c))" >join.toml
run genesis assemble --joining join.toml c.pb
mkdir -p net/ledgers && cp c.pb net/ledgers
for v in $(folders c); do cp c.pb "$v" && start "$v"; done
run health c --as auditor --wait 60s
decree ledger c.pb
await 'has no contract t' call a/t.go '{"path": ["c"]}' --as bob --json
await '"last_block":[1-9]' recover c0 --dry-run --json
storage_fails
enact format a
enact format b
enact format c
enact limits c --id-retention 72h --locks-per-root 123
await 'has no contract t' call a/t.go '{"path": ["c"]}' --as bob --json
crash $(folders c)
wipe $(folders c)
storage_returns
run recover $(folders c) --cut c.cut
start $(folders c)
step accept c.cut --none
run health a --as auditor
await '4/4' health c --as auditor
step propose cut @all c.cut --as auditor --out accept
[ -z "${CONTROL:-}" ] || enact_part c
enact_part a
enact_part b
step accept c.cut --none --validator c0
await '\b123\b' describe c --validator c0
if [ -z "${CONTROL:-}" ] && [ -f accept/c.proposal ]; then
  rm -rf part && mkdir part && cp accept/c.proposal part && approve part
  if ! says enact part; then
    grep -q 'set of limits' out || give_up "$(cat out)"
    rm -rf accept
    step propose cut @all c.cut --as auditor --out accept
    enact_part c
  fi
fi
confirm
step health --as auditor --wait 60s
run describe c --as auditor
grep -q '\b123\b' out || fault "the recovery's last step has undone the limits that the deposit had brought back: $(grep ^Limits out | cut -c1-60)"
echo "ok: the stricter limits stand"
