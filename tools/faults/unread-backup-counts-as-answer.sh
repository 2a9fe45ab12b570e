#!/usr/bin/env bash
# Every machine of a ledger is put back to an image from before its shipper's key was replaced. The backup answers at once, and lists later
# blocks. The ledger must confirm nothing in its first 20 s, and the backup must keep the payments. CONTROL=1: the key file is not put back.
# ROT=1: the key is right, but the last file of the shipped log is damaged.
SEATS=${SEATS:-4} CALLTREE=${1:-${CALLTREE:-}}
source "$(dirname "$0")/cuts.inc"
all=$(folders a)
umask 077

found a
run validator backup-key a0/backup.key
echo 'backup_key = "backup.key"' >>a0/validator.toml
crash a0 && start a0
await_shipment a
crash $all
mkdir images && cp -a $all images
run validator backup-key new.key
cat new.key a0/backup.key >both.keys && cp both.keys a0/backup.key
start $all
for i in {1..10}; do run call a/t.fund --as bob --id "PAY-$i" --receipt receipts; done
await_shipment a
crash $all
run recover a0 --dry-run --key both.keys --receipts receipts
rm -r $all && mv images/* .
[ -z "${CONTROL:-}${ROT:-}" ] || cp both.keys a0/backup.key
log=(storage/a/*/a0/log/*)
[[ -z ${ROT:-} || -n ${CONTROL:-} ]] || printf XXXX | dd of="${log[-1]}" bs=1 seek=100 conv=notrunc status=none
rm -rf cache
sleep 3 # A pause in the ledger's time.
start $all
says call a/t.fund --as bob --id PAY-1 --timeout 20s --patience 20s || { echo "ok: the ledger confirms nothing" && exit 0; }
for i in {1..30}; do says call a/t.go '{"path": []}' --as bob; done # The second history outgrows the first.
sleep 20
says health --as auditor
warnings=$(grep -c warning out)
crash $all
wipe $all
says recover $all --from storage --key both.keys --receipts receipts --cut a.cut || fault "PAY-1 has committed a second time, and recover says: $(tail -n 1 out)"
start $all
says accept a.cut --none
says read a/t/bob --as auditor
fault "PAY-1 has committed a second time, health has $warnings warnings, and of bob's 1000 the backup brings back: $(tail -n 1 out)"
