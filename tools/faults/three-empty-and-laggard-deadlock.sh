#!/usr/bin/env bash
# One of seven validators is down for longer than the others keep blocks. Three others lose their folders, and all are started.
# recovery.md says that the three "catch up once four of the others answer". They do fetch a snapshot, but wait for the laggard's
# engine before they vote. The laggard waits for five answers before it trusts a snapshot, and the three give none while their folders
# count as stale. So the ledger stands still, with six validators at its last block. CONTROL=1: the fourth was down only briefly.
SETTING='block_log_mib = 1' UNSHIPPED=1
source "$(dirname "$0")/operators.inc"
found a
run call a/t.go '{"path": []}' --as bob
[ -n "${CONTROL:-}" ] || stop a3
prune a0 a1 a2
run call a/t.fund '{}' --as bob
[ -z "${CONTROL:-}" ] || stop a3
crash a4 a5 a6
wipe a4 a5 a6
start a3 a4 a5 a6
says health --as auditor --wait 90s; cp out health
says call a/t.go '{"path": []}' --as bob --timeout 10s && { echo "ok: they have caught up"; exit 0; }
cut -c1-120 health
fault "all seven have run for 100 s, and there is $(grep -o 'no quorum: .*' health); a3 logs $(grep -o '"waiting for a quorum.*' a3.log | tail -n 1)"
