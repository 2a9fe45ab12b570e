#!/usr/bin/env bash
# Under load, the storage of cash is unmounted, that of title is full, and that of fx takes requests and never answers. Each must
# show in health and in the metrics, and no deal may be refused. The first two are then mended, and their backups must be sound.
# It mounts a small disk, so run it as root in a mount namespace of its own.
source "$(dirname "$0")/load.inc"
trap 'kill $(jobs -p) 2>/dev/null; wait; umount "$work/small"; rm -rf "$work"' EXIT

make_workload
start_network
mkdir mounted small
must mount -t tmpfs -o size=8g tmpfs small
python3 -c '
import socket, time
silent = socket.create_server(("127.0.0.1", 0))
print(silent.getsockname()[1], flush=True)
time.sleep(3600)' >port &
await 10 test -s port || give_up "the silent server has not started"
echo 'access secret' >credentials
for choice in "cash $work/mounted" "title $work/small" "fx http://127.0.0.1:$(cat port)/backups"; do
  read -r ledger location <<<"$choice"
  sed -i "s|^backup = .*|backup = '$location'\nbackup_credentials = '$work/credentials'|" "net/validators/$ledger-$shipper/validator.toml"
  must "$calltree" devnet stop "$ledger" "${shipper#v}"
  [[ $location == http* ]] || must "$calltree" validator backup-init "net/validators/$ledger-$shipper"
  must "$calltree" devnet recover "$ledger"
done
await 60 has_shipped "cash-$shipper" && await 60 has_shipped "title-$shipper" || give_up "nothing has been shipped"

start_load
sleep 5
mv mounted unmounted
must mount -o "remount,size=$(($(df -k --output=used small | tail -n 1) + 64))k" small
warns() { "$calltree" health "$1" --as auditor 2>&1 | grep "warning from $1-$shipper" | grep -q "$2"; }
logs() { grep 'cannot ship' "net/validators/$1-$shipper/validator.log" | grep -q "$2"; }
await 60 warns cash 'its backup fails' && logs cash 'mount it' || fault "health does not say that storage is down"
await 60 warns title 'its backup fails' && logs title 'no space' || fault "health does not say that storage is full"
await 60 warns fx 'its backup' || fault "health does not say that storage is slow"
for ledger in cash title fx; do
  (($(metric "$ledger-$shipper" backup_behind_seconds) > 3)) || fault "the metrics of $ledger show nothing"
done

audit
grep -q ', 0 of [0-9]* refused' report || fault "deals were refused"
mv unmounted mounted
must mount -o remount,size=8g small
for ledger in cash title; do
  is_quiet() { ! warns "$ledger" 'its backup'; }
  await 120 is_quiet || fault "the backup of $ledger does not catch up"
  height=$(metric "$ledger-$shipper" backup_height)
  "$calltree" recover "net/validators/$ledger-$shipper" --dry-run --json >said 2>&1 || fault "the backup of $ledger: $(cat said)"
  (($(grep -o '"last_block":[0-9]*' said | cut -d: -f2) >= height)) || fault "the backup of $ledger ends before block $height"
done
echo "ok: all three were reported, no deal was refused, and the backups are sound again"
