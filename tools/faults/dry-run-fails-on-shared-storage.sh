#!/usr/bin/env bash
# Two validators share one storage, as operating.md allows, and each has made its own backup key, as it shows. While deals run,
# `recover --dry-run` calls a sound backup DAMAGED and exits 1, whenever the other's shelf is a block ahead. CONTROL=1: they have one key.
SEATS=4 UNSHIPPED=1
source "$(dirname "$0")/operators.inc"
found a
for v in a0 a1; do
  stop $v
  run validator backup-key $v/backup.key
  [ -z "${CONTROL:-}" ] || [ $v = a0 ] || cp a0/backup.key $v
  setting $v "backup = '$work/storage'"
  setting $v "backup_key = 'backup.key'"
  start $v
  run health --as auditor --wait 60s
done
for _ in $(seq 60); do [ "$(ls storage/a/*/a?/state/*/manifest 2>/dev/null | cut -d/ -f4 | sort -u | wc -l)" = 2 ] && break; sleep 1; done
for i in $(seq 5000); do printf '{"id":"d%d","method":"a/t.go","args":{"path":[]}}\n' $i; done >deals.jsonl
"$calltree" batch $(named deals.jsonl a/bob) --parallel 1 >/dev/null 2>&1 & trader=$!
sleep 1
failed=0
for _ in $(seq 10); do for v in a0 a1; do says recover $v --dry-run || { failed=$((failed + 1)); cp out failure; }; done; done
stop_trade
((failed == 0)) || fault "$failed of 20 dry runs of sound backups failed: $(grep -m 1 DAMAGED failure) $(tail -n 1 failure)"
echo "ok: every dry run has passed"
