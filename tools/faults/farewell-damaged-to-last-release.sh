#!/usr/bin/env bash
# A ledger is still in format 6. An upgraded validator has stopped cleanly, and its folder has been put back, so its backup has a
# farewell. The others have the binary of b4049aa6 ($2, or EARLIER), which must read it. CONTROL=1: the folder is not put back.
FORMAT=6 SEATS=4 CALLTREE=${1:-${CALLTREE:-}} EARLIER=${2:-${EARLIER:-}}
source "$(dirname "$0")/cuts.inc"
[ -x "$EARLIER" ] || give_up "there is no earlier release"

found a
run call a/t.fund --as bob
kill "${pid[a1]}" && wait "${pid[a1]}"
cp -a a1/data image
start a1
step health --as auditor --wait 60s
kill "${pid[a1]}" && wait "${pid[a1]}"
[ -n "${CONTROL:-}" ] || { rm -r a1/data && mv image a1/data; }
run validator backup a1 a1.tar.gz
[ -n "${CONTROL:-}" ] || tar -tzf a1.tar.gz 2>/dev/null | grep farewell >/dev/null || give_up "the backup has no farewell"
"$EARLIER" validator verify-backup a2 a1.tar.gz >out 2>&1 || fault "$(cat out)"
echo "ok: $(cat out)"
