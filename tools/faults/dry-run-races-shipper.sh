#!/bin/bash
# `recover --dry-run` is meant to run beside the validator. It lists the storage once. If a file of history fills up before the dry run has
# read it, the shipper stores the full file and deletes the shorter copy that was listed. The dry run then calls the sound backup DAMAGED.
# Each download takes five seconds here, which stands for the time that a large checkpoint takes to load.
# CONTROL=1: the same calls are made before the dry run.
. "$(dirname "$0")/standalone.inc"
bucket; prepare; ship_to_bucket v0; launch
within 60 above v0 backup_height 0 || bad "nothing was shipped"
fill 150; q recover v0 --dry-run
[ -z "$CONTROL" ] || { fill 100; sleep 15; }
echo slow 5 >trouble
"$C" recover v0 --dry-run >said 2>&1 & pid[dry]=$!
sleep 1; [ -n "$CONTROL" ] || fill 100
wait ${pid[dry]}; code=$?; unset "pid[dry]"; cat said
rm trouble; q recover v0 --dry-run
! grep -q DAMAGED said || fault "the backup is sound, but the dry run exits with $code: $(grep -m1 DAMAGED said | tr -s ' ')"
ok "the dry run exits with $code, and names no damage"
