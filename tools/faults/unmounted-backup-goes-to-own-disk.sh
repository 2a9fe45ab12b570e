#!/bin/bash
# operating.md has `mkdir cash/backups  # mount another machine's disk here`. After a restart that disk is not mounted, so the empty mount
# point is left. The validator ships everything again, to its own disk. `health` has no warning, the metrics are current, and the dry run
# passes, while the other machine's disk gets nothing. The systemd unit does not wait for that mount.
# It needs `unshare -rm`. CONTROL=1: the disk is mounted at the start.
[ -n "$INSIDE" ] || { unshare -rm true || exit 2; INSIDE=1 exec unshare -rm "$0" "$@"; }
. "$(dirname "$0")/standalone.inc"
prepare; mkdir other v0/backups; setting v0 backup "'backups'"
mount -t tmpfs none other && mount --bind other v0/backups || bad "cannot mount"
end() { signal KILL $seats; umount -q v0/backups other; "$@"; }
q validator backup-init v0; launch; within 60 above v0 backup_height 0 || end bad "nothing was shipped"
signal TERM v0; [ -n "$CONTROL" ] || umount v0/backups; start v0; sleep 10
kill -0 ${pid[v0]} 2>/dev/null || { tail -1 v0.log | grep -qi "backup\|mount" && end ok "it refuses to start: $(tail -1 v0.log)"; }
healthy; sleep 15
deposit 7 --json; need=$(grep -o '"height":[0-9]*' out | head -1 | cut -d: -f2); sleep 40
"$C" health --as auditor >health.out 2>&1; cat health.out; height=$(metric v0 backup_height)
"$C" recover v0 --dry-run >own.out 2>&1; tried=$?
signal KILL v1; rm -rf v1/data; "$C" recover v1 --dry-run --from other --trust v0/public.json --json >other.out 2>&1; cat other.out
has=$(grep -o '"last_block":[0-9]*' other.out | cut -d: -f2); [ -n "$has" ] || end bad "the other disk has no backup"
((has >= need)) && end ok "the other disk has block $need"
grep -qi backup health.out && end ok "health warns"
end fault "the other disk brings back block $has and a payment is in $need, but health has no warning, calltree_backup_height is $height, and the dry run exits $tried"
