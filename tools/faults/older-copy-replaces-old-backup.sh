#!/usr/bin/env bash
# The binary of e06120f6 ($2, or EARLIER) has written a backup. The folder is put back to an older image, and is backed up to the
# same file. The payments in that file must stay. CONTROL=1: the present release has written it.
SEATS=4 CALLTREE=${1:-${CALLTREE:-}} EARLIER=${2:-${EARLIER:-}}
source "$(dirname "$0")/cuts.inc"
[ -x "$EARLIER" ] || give_up "there is no earlier release"
stop() { kill "${pid[$1]}" && wait "${pid[$1]}"; }

present=$calltree
[ -n "${CONTROL:-}" ] || calltree=$EARLIER
found a
stop a1 && cp -a a1/data image && start a1
for i in {1..20}; do run call a/t.fund --as bob; done
run health --as auditor --wait 60s
stop a1
run validator backup a1 a.tar.gz
calltree=$present
before=$(cat out) && cp a.tar.gz kept
rm -r a1/data && mv image a1/data
says validator backup a1 a.tar.gz
cmp -s a.tar.gz kept || fault "it was: $before It is now: $(cat out)"
echo "ok: $(cat out)"
