#!/usr/bin/env bash
# Every validator has lost a file from the middle of its archive. validator.md says that each warns once nobody has some history, and
# that `health` then fails. CONTROL=1: it is the oldest file.
SEATS=${SEATS:-4} CALLTREE=${1:-${CALLTREE:-}}
source "$(dirname "$0")/cuts.inc"
all=$(folders a)

found a
for _ in 1 2; do # A restart begins a new file.
  run call a/t.fund --as bob
  sleep 14
  stop $all
  start $all
done
sleep 35 # Nothing replays blocks from before the last three checkpoints.
stop $all
for v in $all; do
  files=("$v"/data/archive/0*)
  rm "${files[1 - ${CONTROL:-0}]}"
done
start $all
sleep 30
says health --as auditor || { echo "ok: $(tail -n 1 out)"; exit 0; }
says events a --as bob && give_up "no history was lost"
fault "health has passed, and events says: $(tail -n 1 out)"
