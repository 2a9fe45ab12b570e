#!/usr/bin/env bash
# Every machine of a ledger is put back, and its shipper has only a public key. The ledger must confirm nothing, and the backup must keep
# the payments. ROT=1: the shipper has the secret key, and every file of the log with a lost block is damaged.
# CONTROL=1: the machines are only restarted.
SEATS=${SEATS:-4} CALLTREE=${1:-${CALLTREE:-}}
source "$(dirname "$0")/cuts.inc"
all=$(folders a)
umask 077

found a
run validator backup-key secret.key
grep -o 'age1[a-z0-9]*' out >a0/backup.key || give_up "no public key was shown: $(cat out)"
[ -z "${ROT:-}" ] || cp secret.key a0/backup.key
echo 'backup_key = "backup.key"' >>a0/validator.toml
crash a0 && start a0
await_pay() { # ID
  run call a/t.fund --as bob --id "$1" --receipt receipts
  local until=$((SECONDS + 60))
  until says recover a0 --dry-run --key secret.key --receipts receipts; do
    ((SECONDS < until)) || give_up "nothing was shipped: $(tail -n 3 out)"
    sleep 1
  done
}
await_pay FIRST
crash $all
mkdir images && cp -a $all images
touch imaged
start $all
for i in {1..8}; do run call a/t.fund --as bob --id "PAY-$i" --receipt receipts; done
await_pay PAY-9
crash $all
if [ -z "${CONTROL:-}" ]; then
  rm -r $all && mv images/* .
  [ -z "${ROT:-}" ] || find storage/a/*/a0/{log,state} -type f -newer imaged -exec truncate -s 50 {} +
fi
rm -rf cache net/seen # Only the backup has seen the lost blocks.
sleep 3 # A pause in the ledger's time.
start $all
if [ -n "${CONTROL:-}" ]; then
  await_pay PAY-10
  echo "ok: the ledger and its backup go on" && exit 0
fi
says call a/t.fund --as bob --id PAY-1 --timeout 15s --patience 15s && fault "PAY-1 has committed a second time"
grep -q 'a shipped backup has seen' a?.log || fault "no validator has stopped"
[ -z "${ROT:-}" ] || { echo "ok: the ledger confirms nothing" && exit 0; }
crash $all && wipe $all
step recover $all --from storage --key secret.key --receipts receipts --cut a.cut
start $all
step accept a.cut --none && confirm
step health --as auditor --wait 60s
step read a/t/bob --as auditor
grep -q 1000 out || fault "bob has $(cat out)"
echo "ok: bob has all his payments"
