#!/usr/bin/env bash
# Every machine is put back to just before a cut. The shipper has only a public key, which was replaced after that cut, and it
# keeps the new one. The ledger must confirm nothing. CONTROL=1: the key is not replaced.
SEATS=${SEATS:-4} CALLTREE=${1:-${CALLTREE:-}}
source "$(dirname "$0")/cuts.inc"
all=$(folders a)
umask 077

found a
run validator backup-key secret.key
grep -o 'age1[a-z0-9]*' out >a0/backup.key || give_up "no public key was shown: $(cat out)"
echo 'backup_key = "backup.key"' >>a0/validator.toml
crash a0 && start a0
run health --as auditor --wait 60s
await() { # WHAT COMMAND...
  local until=$((SECONDS + 90))
  until "${@:2}"; do ((SECONDS < until)) || give_up "$1: $(tail -n 3 out)"; sleep 1; done
}
pay() {
  run call a/t.fund --as bob --id "$1" --receipt receipts
  await "nothing was shipped" says recover a0 --dry-run --key secret.key --receipts receipts
}
pay FIRST
crash $all
mkdir images && cp -a $all net images
wipe $all
run recover $all --from storage --key secret.key --cut a.cut
start $all && run accept a.cut --none && confirm
run health --as auditor --wait 60s
pay SECOND
if [ -z "${CONTROL:-}" ]; then
  crash a0
  run validator backup-key new.key
  grep -o 'age1[a-z0-9]*' out >a0/backup.key && cat new.key >>secret.key
  start a0
  run health --as auditor --wait 60s
fi
cp a0/backup.key images/a0
for i in 1 2 3 4; do pay PAY-$i; done
crash "${!pid[@]}"
rm -rf $all net cache && mv images/* .
sleep 3 # A pause in the ledger's time.
start $all
if says call a/t.fund --as bob --id PAY-1 --timeout 15s --patience 15s; then
  says health --as auditor
  fault "PAY-1 has committed a second time. health: $(tail -n 3 out)"
fi
echo "ok: the ledger confirms nothing"
