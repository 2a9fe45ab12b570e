#!/bin/bash
# A shipper is killed while it writes an object. The hidden file, which has the ledger's business, is never deleted, although validator.md
# lists what the storage keeps. CASE=tmp: $TMPDIR is on the same disk, so the library makes each object there first and it stays there,
# although a shipper writes in its own place "and nowhere else". CONTROL=1: the shipper is stopped cleanly.
. "$(dirname "$0")/standalone.inc"
mkdir tmp; export TMPDIR=$d/none; [ "$CASE" != tmp ] || TMPDIR=$d/tmp
prepare; launch; fill 200; signal TERM v0; ship_to_folder v0
left() { find backups tmp -type f -name '.*' ! -name .calltree-backups -size +0 -printf '%s %p\n'; }
for _ in 1 2 3 4 5; do
  rm -rf backups/*; start v0
  [ -z "$CONTROL" ] || { sleep 5; signal TERM v0; break; }
  python3 - ${pid[v0]} <<'X'
import glob, os, sys, time
until = time.time() + 15
while time.time() < until:
    try:
        if any(os.path.getsize(p) > 1 << 20 for p in glob.glob("backups/*/*/v0/history/.0*") + glob.glob("tmp/.0*")):
            os.kill(int(sys.argv[1]), 9)
            break
    except FileNotFoundError:
        pass
X
  signal KILL v0; [ -z "$(left)" ] || break
done 2>/dev/null
[ -n "$CONTROL$(left)" ] || bad "no kill came during a write"
start v0; healthy; before=$(grep -c 'shipped a checkpoint' v0.log)
checkpoints() { (($(grep -c 'shipped a checkpoint' v0.log) >= before + $1)); }
gov scheme bank ed25519; within 40 checkpoints 1; gov scheme bank bls; within 40 checkpoints 2 || bad "no checkpoints were shipped" # Each one tidies up.
sleep 10; signal TERM v0
[ -z "$(left)" ] && ok "nothing is left over"
fault "after a restart and two checkpoints this is still there: $(left)"
