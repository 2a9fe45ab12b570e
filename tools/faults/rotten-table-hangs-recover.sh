#!/usr/bin/env bash
# One byte of a table in a survivor's state/ has rotted. `recover` must pass over that state, since the shipped backup has everything,
# and `validator backup` must end too ("The disk may be read-only or damaged"). CONTROL=1: no byte is changed.
SEATS=${SEATS:-4} CALLTREE=${1:-${CALLTREE:-}}
source "$(dirname "$0")/cuts.inc"

found a
await_shipment a
trade x 1500
sleep 12
stop a3 && start a3 # A start writes a table.
sleep 3
crash a3
sleep 10
stop a0 a1 a2
table=$(ls a3/data/state/*.sst | head -n 1)
[ -f "$table" ] || give_up "the state has no table"
[ -n "${CONTROL:-}" ] || printf 'ROT' | dd of="$table" bs=1 seek=$(($(stat -c %s "$table") / 3)) conv=notrunc status=none
cp -a a3/data survivor
ends() { timeout -k 3 15 "$calltree" "$@" >out 2>&1; local code=$?; echo "$* exits with $code: $(tail -n 1 out)"; ((code < 124)) || hung+="$1 $2, "; }
hung=
ends recover a2 --from survivor --from storage --trust a0/public.json --dry-run
ends validator backup a3 a3.tar.gz
ends recover a3 --from storage --trust a0/public.json
[ -z "$hung" ] || fault "these never end (137: not even at SIGTERM): $hung"
echo "ok: every command has ended"
