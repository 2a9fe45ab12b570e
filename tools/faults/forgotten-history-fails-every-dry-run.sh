#!/usr/bin/env bash
# The oldest history is lost from every archive and from the shipped backup, and the operators accept that with `forget-history`.
# The backup must then pass its dry run again. CONTROL=1: the backup keeps that history.
SEATS=${SEATS:-4} CALLTREE=${1:-${CALLTREE:-}}
source "$(dirname "$0")/cuts.inc"
all=$(folders a)

found a
run call a/t.fund --as bob --id early
sleep 14 # A checkpoint keeps that call in the first file.
stop $all # A restart begins a new file.
start $all
sleep 35 # Nothing replays blocks from before the last three checkpoints.
stop $all
rm a?/data/archive/*00001
[ -n "${CONTROL:-}" ] || must rm storage/a/*/a0/history/000000-000000000001-*
for v in $all; do run validator forget-history "$v" $((10#$(ls "$v/data/archive" | grep -m 1 '^0'))); done
start $all
says health --as auditor --wait 20s
sleep 20
says health --as auditor
echo "health exits with $?: $(grep -i 'backup\|history' out)"
says recover a0 --dry-run || fault "the loss has been accepted, and the dry run still fails: $(grep DAMAGED out)"
echo "ok: the dry run passes"
