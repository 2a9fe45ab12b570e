#!/bin/bash
# The one disk that has outlived a disaster is read-only, as after errors=remount-ro, or when a snapshot is mounted with care. Nothing runs on
# it. `validator backup` says that it is in use and should be stopped, and `recover --from` calls it DAMAGED, although neither is meant to
# write there. It needs `unshare -rm`. CONTROL=1: the disk can be written.
[ -n "$INSIDE" ] || { unshare -rm true || exit 2; INSIDE=1 exec unshare -rm "$0" "$@"; }
. "$(dirname "$0")/standalone.inc"
. "$here/recover.inc"
prepare; launch; deposit 5; sleep 12; deposit 7
signal TERM $seats; rm -rf v1/data v2/data v3/data
[ -n "$CONTROL" ] || { mount --bind v0/data v0/data && mount -o remount,bind,ro v0/data; } || bad "cannot mount"
"$C" validator backup v0 v0.tar.gz >backup.out 2>&1; backup=$?
"$C" recover v1 --from v0 >recover.out 2>&1
"$C" recover v1 --from v0 --state "$(state_in recover.out)" >recover.out 2>&1; recover=$?
[ -n "$CONTROL" ] || umount v0/data
cat backup.out recover.out
((backup + recover == 0)) && ok "the survivor's data was read"
grep -q 'in use' backup.out recover.out || ok "it is refused for its true reason"
fault "nothing runs on the read-only survivor, but backup exits $backup and recover exits $recover: $(cat backup.out)"
