#!/usr/bin/env bash
# For each table of a stopped validator in turn, the version in its footer loses or gains a bit. No checksum covers that. The validator
# must become ready all the same, at its first start. CONTROL=1 spoils the middle of each table instead.
CALLTREE=${1:-${CALLTREE:-}}
source "$(dirname "$0")/cuts.inc"

stop() { kill "${pid[a3]}" && wait "${pid[a3]}"; }
becomes_ready() {
  start a3
  for ((until = SECONDS + 24; SECONDS < until; )); do
    curl -sf -m 2 --noproxy '*' "http://$host:27999/health" >/dev/null && return
    sleep 0.2
  done
  false
}

found a
printf 'def keep(ctx, text):\n    ctx.put(ctx.id, text)\nmethod(keep, takes = {"text": str}, any_member = True)\n' >shelf.star
decree contract shelf --source shelf.star
head -c $((500 * 4500)) /dev/urandom | base64 -w 6000 | sed 's/.*/{"args":{"text":"&"}}/' >texts.jsonl
run batch texts.jsonl --rows 500 --name a/bob/texts --method a/shelf.keep
sleep 16 # A checkpoint, and then a restart, put the records in tables.
stop
sed -i "/^admin_listen /d; 1i admin_listen = '$host:27999'" a3/validator.toml
becomes_ready || give_up "a3 does not restart: $(tail -n 1 a3.log)"
stop
mv a3/data sound
tables=(sound/state/*.sst)
[ -f "$tables" ] || give_up "a3 has no table"
for table in "${tables[@]#sound/}"; do
  wipe a3
  cp -a sound a3/data
  must python3 -c '
import os, pathlib, sys
path = pathlib.Path(sys.argv[1])
data = bytearray(path.read_bytes())
data[len(data) // 2 if os.getenv("CONTROL") else -12] ^= 1
path.write_bytes(data)' "a3/data/$table"
  becomes_ready || fault "with $table spoilt, a3 stays down: $(grep -m 1 ^panic a3.log || tail -n 1 a3.log)"
  crash a3
done
echo "ok: a3 came back after damage to each of ${#tables[@]} tables"
