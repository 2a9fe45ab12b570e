#!/usr/bin/env bash
# Every validator has lost the oldest file of its archive, and the shipped backup has it. `health` and validator.md say that `recover`
# brings it back. CONTROL=1: the data folders are deleted first, which nothing advises.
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
start $all
sleep 5
says health --as auditor
echo "health exits with $?: $(tail -n 1 out)"
stop $all
[ -z "${CONTROL:-}" ] || wipe $all
step recover $all
cat out
grep -q 'with the history from block 1\.' out || give_up "the backup lacks that history"
start $all
says health --as auditor --wait 10s
says events a --as bob --json && grep -q '"early"' out || fault "recover has not brought the history back: $(tail -n 1 out)"
echo "ok: the history is back"
