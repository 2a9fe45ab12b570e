#!/usr/bin/env bash
# A table of a validator's state has rotted. `validator backup` meets that damage, so it must fail or say so, unless the file restores.
# CONTROL=1: no byte is changed.
SEATS=${SEATS:-4} CALLTREE=${1:-${CALLTREE:-}}
source "$(dirname "$0")/cuts.inc"

found a
trade x 1500
sleep 12
stop a3 && start a3 # A start writes a table.
sleep 3
crash a3
table=$(ls a3/data/state/*.sst | head -n 1)
[ -f "$table" ] || give_up "the state has no table"
run validator backup a3 a3.tar.gz
run validator verify-backup a3 a3.tar.gz
[ -n "${CONTROL:-}" ] || printf 'ROT' | dd of="$table" bs=1 seek=$(($(stat -c %s "$table") / 3)) conv=notrunc status=none
timeout -k 3 15 "$calltree" validator backup a3 a3.tar.gz >said 2>&1
code=$?
echo "backup exits with $code: $(cat said)"
says validator verify-backup a3 a3.tar.gz || ((code != 0)) || grep -qi damage said ||
  fault "a sound backup has been replaced, with no warning, by one that restores nothing: $(tail -n 2 out)"
echo "ok"
