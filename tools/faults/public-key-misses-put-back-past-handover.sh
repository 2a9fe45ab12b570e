#!/usr/bin/env bash
# Every machine of a ledger is put back to before a handover, and its shipper has only a public key. The ledger must confirm nothing.
# BY=scheme (the default) or cut chooses the handover. CONTROL=1: the shipper has the secret key. BY=none: there is no handover.
SEATS=${SEATS:-4} CALLTREE=${1:-${CALLTREE:-}}
source "$(dirname "$0")/cuts.inc"
all=$(folders a) now=$all
umask 077

found a
run validator backup-key secret.key
grep -o 'age1[a-z0-9]*' out >a0/backup.key || give_up "no public key was shown: $(cat out)"
[ -z "${CONTROL:-}" ] || cp secret.key a0/backup.key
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
shows() { says describe a --as auditor --json && grep -q "$1" out; }
pay FIRST
crash $all
mkdir images && cp -a $all net images
start $all
pay PAY-1
case ${BY:-scheme} in
scheme) decree scheme ed25519 && await "the scheme has not changed" shows '"scheme":"ed25519"' ;;
cut)
  crash $all && wipe $all
  run recover $all --from storage --key secret.key --cut a.cut
  start $all && run accept a.cut --none && confirm
  ;;
esac
run health --as auditor --wait 60s
for i in 2 3 4; do pay PAY-$i; done
# The shipper lists its folder now and then, and deletes what is spent.
is_tidy() { (($(ls storage/a/*/a0/tip | grep -c ^000000-) <= 1)); }
[ "${BY:-}" = none ] || await "the old tips stay" is_tidy
crash "${!pid[@]}"
rm -rf $all net cache && mv images/* .
sleep 3 # A pause in the ledger's time.
start $all
if says call a/t.fund --as bob --id PAY-1 --timeout 15s --patience 15s; then
  says health --as auditor
  fault "PAY-1 has committed a second time. health: $(tail -n 3 out)"
fi
echo "ok: the ledger confirms nothing"
