#!/bin/bash
# A sound backup file lies on a disk with too little room to unpack it. `verify-backup` says that "the backup is damaged or cut short".
# CASE=recover: $TMPDIR is that small, and `recover --dry-run` says DAMAGED of the file. It needs `unshare -rm`. CONTROL=1: there is room.
[ -n "$INSIDE" ] || { unshare -rm true || exit 2; INSIDE=1 exec unshare -rm "$0" "$@"; }
. "$(dirname "$0")/standalone.inc"
prepare; launch; fill 60; signal TERM $seats; q validator backup v0 v0.tar.gz; q validator verify-backup v0 v0.tar.gz; rm -rf v1/data
size=$(($(stat -c %s v0.tar.gz) * 3 / 2)); [ -z "$CONTROL" ] || size=1g
mkdir small; mount -t tmpfs -o size=$size none small && cp v0.tar.gz small || bad "cannot mount"
if [ "$CASE" = recover ]; then TMPDIR=$d/small "$C" recover v1 --from v0.tar.gz --trust v0/public.json --dry-run; else "$C" validator verify-backup v0 small/v0.tar.gz; fi >said 2>&1
umount small
grep -qi damaged said && fault "of a sound file: $(cat said)"
ok "$(cat said)"
