#!/usr/bin/env bash
# A ledger is still in format 6. An upgraded operator stops its sound validator and passes on its backup, as in steps 1 and 2 of the runbook.
# The others have the binary of b4049aa6 ($2, or EARLIER), which must read it. CONTROL=1: the validator is killed.
FORMAT=6 SEATS=4 CALLTREE=${1:-${CALLTREE:-}} EARLIER=${2:-${EARLIER:-}}
source "$(dirname "$0")/cuts.inc"
[ -x "$EARLIER" ] || give_up "there is no earlier release"

found a
run call a/t.fund --as bob
if [ -n "${CONTROL:-}" ]; then crash a1; else kill "${pid[a1]}" && wait "${pid[a1]}"; fi
run validator backup a1 a1.tar.gz
"$EARLIER" validator verify-backup a2 a1.tar.gz >out 2>&1 || fault "$(cat out)"
echo "ok: $(cat out)"
