#!/usr/bin/env bash
# A shipper has local_history_mib. One byte changes in a file of history that it keeps only in storage, and the others still have those
# blocks. Once its log has named that file, it must be mended, or `health` must warn. CONTROL=1: it has not been restarted before.
SEATS=4 CALLTREE=${1:-${CALLTREE:-}}
source "$(dirname "$0")/cuts.inc"

found a
printf 'def say(ctx, s):\n    ctx.emit("said", {"s": s})\nmethod(say, takes = {"s": str}, any_member = True)\n' >big.star
decree contract big --source big.star
kill "${pid[a0]}" && wait "${pid[a0]}"
echo 'local_history_mib = 1' >>a0/validator.toml
[ -z "${KEY:-}" ] || { run validator backup-key a0/backup.key && echo 'backup_key = "backup.key"' >>a0/validator.toml; }
start a0
head -c 1300000 /dev/urandom | base64 -w 7000 |
  awk '{printf "{\"id\":\"old-%d\",\"method\":\"a/big.say\",\"args\":{\"s\":\"%s\"}}\n", NR, $0}' >calls.jsonl
run batch $(named calls.jsonl a/bob) --parallel 32 --json
sleep 45
if [ -z "${CONTROL:-}" ]; then kill "${pid[a0]}" && wait "${pid[a0]}" && start a0 && sleep 5; fi
files=(storage/a/*/a0/history/*)
rotten=${files[${WHICH:-0}]}
printf XXXX | dd of="$rotten" bs=1 seek="${AT:-$(($(stat -c %s "$rotten") - 40))}" conv=notrunc status=none
until grep -q 'damaged file of history' a0.log; do
  ((SECONDS < 220)) || give_up "the shipper has not read $rotten"
  sleep 1
done
sleep 45
says health --as auditor
if grep -E 'backup|history|storage' out; then echo "ok: health warns" && exit 0; fi
says recover a0 --dry-run || fault "health has no warning, and the dry run says: $(grep -m 1 -E 'DAMAGED|NOT OPENED' out)"
echo "ok: it has been mended"
