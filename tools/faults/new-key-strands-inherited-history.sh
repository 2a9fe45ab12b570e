#!/usr/bin/env bash
# A newcomer with local_history_mib is given its leaver's `backup` and key, and takes over the leaver's history, as validator.md says.
# Its operator later changes backup_key by operating.md: "Keep the old key until `health` has no warning about the backup, and a dry run
# passes without it." Once both hold, the new key alone must bring back all the history. CONTROL=1: the validator was never replaced.
SEATS=${SEATS:-4} CALLTREE=${1:-${CALLTREE:-}}
source "$(dirname "$0")/cuts.inc"
await() { local until=$((SECONDS + $1)); until "${@:2}"; do ((SECONDS < until)) || return 1; sleep 1; done; }

found a
stop a0
rm -r storage/a
run validator backup-key old.key
cp old.key backup.key
cold() { printf "backup_key = '$work/backup.key'\nlocal_history_mib = 1\n" >>"$1/validator.toml"; }
cold a0
start a0
cat >p.star <<'END'
def pad(ctx, text):
    ctx.emit("padded", {"text": text})
method(pad, takes = {"text": str}, any_member = True)
END
run health --as auditor --wait 60s
decree contract p --source p.star
head -c $((1300 * 21000)) /dev/urandom | base64 -w 28000 |
  awk '{printf "{\"id\":\"i%d\",\"method\":\"a/p.pad\",\"args\":{\"text\":\"%s\"}}\n", NR, $0}' >calls.jsonl
run batch $(named calls.jsonl a/bob) --parallel 8
shipper=a0 seated=$(folders a)
if [ -z "${CONTROL:-}" ]; then
  shipper=newcomer seated="newcomer $(folders a | tail -n +2)"
  new_validator newcomer a --backup "$work/storage"
  cold newcomer
  run propose rotation a 0 newcomer/public.json --as auditor --out rotate
  for v in $(folders a); do run approve rotate --validator "$v"; done
  run enact rotate
  start newcomer
  await 90 grep -qs 'shipped a checkpoint' newcomer.log || give_up "the seat did not change hands"
  await 30 eval '! kill -0 ${pid[a0]} 2>/dev/null'
  stop a0
fi
run recover $shipper --dry-run

run validator backup-key new.key
cat new.key old.key >backup.key
stop $shipper
start $shipper
sleep 15
is_done() { says health --as auditor; ! grep -v 'retired backup_key' out | grep -q backup && says recover $shipper --dry-run --key new.key; }
if ! await 45 is_done; then
  echo "ok: the operator is told to keep the old key: $(tail -n 2 out)"
  exit 0
fi
cat out
if [ -z "${CONTROL:-}" ]; then
  says health --as auditor && fault "health passes while the old key opens the leaver's folder"
  rm -r storage/a/*/a0
fi
step health --as auditor --wait 60s
cp new.key backup.key && rm old.key

stop $seated
wipe $seated
step recover $seated
start $seated
says health --as auditor --wait 20s
echo "health exits with $?: $(tail -n 2 out)"
"$calltree" events a --as bob --json >events 2>out
echo "events exits with $?, and has $(grep -c '"padded"' events) of 1300 events: $(tail -n 2 out)"
[ "$(grep -c '"padded"' events)" = 1300 ] || fault "health and the dry run passed without the old key, and most history needs it"
echo "ok: the new key brings back all the history"
