#!/bin/bash
# A quiet ledger with 9 MB of history is given a bucket behind a steady link of 100 kB/s, which carries all of that in 95 s. A file of
# history has 8 MiB and must arrive within a minute, so it is given up and begun again for ever. History goes before the checkpoint, so
# there is never a backup. `health` does warn. CONTROL=1: the link carries 200 kB/s.
. "$(dirname "$0")/standalone.inc"
bucket; prepare; launch; fill 75; sleep 12
rate=100000; [ -z "$CONTROL" ] || rate=200000; echo rate $rate >trouble
size=$(du -sb v0/data/archive | cut -f1); ((size > 8 << 20 && size < 12000000)) || bad "the history has $size bytes"
signal TERM v0; ship_to_bucket v0; start v0; began=$SECONDS; healthy
within 190 above v0 backup_height 0 && ok "$size bytes of history and a checkpoint were shipped in $((SECONDS - began)) s"
grep 'cannot ship' v0.log | tail -1; grep -E 'given up|history/' proxy.log
fault "after $((SECONDS - began)) s on a link that carries the whole history in $((size / rate)) s, there is no backup"
