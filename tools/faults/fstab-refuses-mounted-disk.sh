#!/usr/bin/env bash
# The backup's disk is mounted at mnt/backup. /etc/fstab also lists an optional disk for mnt, which is absent, as on many cloud machines.
# The validator must ship. It needs root, and replaces /etc/fstab only in a mount namespace of its own. CONTROL=1: no disk is listed for mnt.
[ -n "${OWN_MOUNTS:-}" ] || OWN_MOUNTS=1 exec unshare --mount --propagation private "$0" "$@"
SEATS=4 CALLTREE=${1:-${CALLTREE:-}}
source "$(dirname "$0")/cuts.inc"
trap 'kill $(jobs -p) 2>/dev/null; wait; umount "$work/mnt/backup"; rm -rf "$work"' EXIT

mkdir -p mnt/backup
must mount -t tmpfs none mnt/backup
echo "none $work/mnt/backup tmpfs defaults 0 0" >fstab
[ -n "${CONTROL:-}" ] || echo "/dev/absent $work/mnt auto defaults,nofail 0 2" >>fstab
must mount --bind fstab /etc/fstab
found a
crash a0
sed -i "s,^backup = .*,backup = '$work/mnt/backup'," a0/validator.toml
mark_storage a0
start a0
run health --as auditor --wait 60s
deadline=$((SECONDS + 30))
until says recover a0 --dry-run && grep -q 'that a0 shipped' out; do
  ((SECONDS < deadline)) || fault "nothing is shipped to the mounted disk: $(grep -m 1 'cannot ship' a0.log)"
  sleep 1
done
echo "ok: it ships"
