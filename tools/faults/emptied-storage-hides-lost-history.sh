#!/usr/bin/env bash
# Four validators keep old history only in storages of their own. One after another, each storage is emptied while its validator
# runs, and the operators wait until the shipper has filled it again and `health` passes with no warning. The history must still be
# there at the end. CONTROL=1: each validator is also restarted.
SEATS=4 CALLTREE=${1:-${CALLTREE:-}}
source "$(dirname "$0")/cuts.inc"

restart() {
  kill "${pid[$1]}" && wait "${pid[$1]}"
  start "$1"
}
within() { # SECONDS COMMAND...
  local until=$((SECONDS + $1))
  until "${@:2}"; do ((SECONDS < until)) && sleep 1 || return 1; done
}
quiet() { says health --as auditor && ! grep -qE 'backup|history|storage' out; }
has_checkpoint() { [ -n "$(find "st-$1" -name manifest)" ]; }
is_cold() { [ -e "$1/data/archive/stored-from-1" ] && (($(du -sm "$1/data/archive" | cut -f1) <= 4)); }
count() { timeout 60 "$calltree" events a --as auditor --everyone --json 2>events.log | grep -c '"id":"old-'; }

found a
printf 'def say(ctx, s):\n    ctx.emit("said", {"s": s})\nmethod(say, takes = {"s": str}, any_member = True)\n' >big.star
decree contract big --source big.star
for v in $(folders a); do
  mkdir "st-$v"
  sed -i '/^backup =/d' "$v/validator.toml"
  printf "backup = '%s'\nlocal_history_mib = 1\n" "$work/st-$v" >>"$v/validator.toml"
  mark_storage "$v"
  restart "$v"
  run health --as auditor --wait 60s
done
head -c 8000000 /dev/urandom | base64 -w 7000 |
  awk '{printf "{\"id\":\"old-%d\",\"method\":\"a/big.say\",\"args\":{\"s\":\"%s\"}}\n", NR, $0}' >calls.jsonl
run batch $(named calls.jsonl a/bob) --parallel 64 --json
for v in $(folders a); do within 90 is_cold "$v" || give_up "$v has moved no history to storage"; done
before=$(count)
((before > 0)) || give_up "there is no history: $(tail -n 1 events.log)"

for v in $(folders a); do
  rm -rf "st-$v"/*
  [ -z "${CONTROL:-}" ] || restart "$v"
  within 90 has_checkpoint "$v" || give_up "$v has not shipped again"
  sleep 3
  within 120 quiet || give_up "health said: $(tail -n 2 out)"
done
after=$(count)
((after == before)) || fault "health passed with no warning after each loss, and $after of $before entries are left: $(tail -n 1 events.log)"
echo "ok: all $before entries are there"
