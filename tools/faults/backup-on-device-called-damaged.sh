#!/bin/bash
# `validator backup` writes to a pipe, which here fills whole blocks of 64 KiB as a tape or a disk does (dd conv=sync). gzip and tar accept
# the result, as they do any zeros after the end. Go's reader takes those for a second stream, so `verify-backup` and `recover` call the
# backup damaged, and --accept-damage only leaves it out. CONTROL=1: the last block is not filled.
. "$(dirname "$0")/standalone.inc"
prepare; launch; deposit 5; signal TERM $seats; rm -rf v1/data
pad=conv=sync; [ -z "$CONTROL" ] || pad=
"$C" validator backup v0 /dev/stdout | dd of=tape bs=64k iflag=fullblock $pad status=none
gzip -t <tape && tar -tzf tape >/dev/null 2>&1 || bad "gzip or tar refuses the file"
"$C" validator verify-backup v0 tape >said 2>&1 && "$C" recover v1 --from tape --trust v0/public.json && ok "the backup is read"
"$C" recover v1 --from tape --trust v0/public.json --accept-damage
fault "gzip and tar accept the whole backup, but: $(cat said)"
