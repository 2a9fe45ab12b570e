#!/usr/bin/env bash
# A ledger of format 4 is upgraded with `local_history_mib` set, and goes back to the binary of 397c831 ($2) before its switch. That
# would take history which has left the disk for pruned. CONTROL=1: only `backup` is set.
source "$(dirname "$0")/unfit.inc"
calls=1200 all=$(folders a)

by_old found_a
head -c $((calls * 21000)) /dev/urandom | base64 -w 28000 |
  awk '{printf "{\"id\":\"i%d\",\"args\":{\"path\":[],\"pad\":\"%s\"}}\n", NR, $0}' >calls.jsonl
by_old run batch calls.jsonl --method a/t.go --as bob
for v in $all; do
  mkdir "$v.storage" && cp "$v/validator.toml" "$v.toml"
  setting "$v" "backup = '$work/$v.storage'"
  mark_storage "$v"
  [ -n "${CONTROL:-}" ] || setting "$v" "local_history_mib = 1"
done
restart $all
told_to_switch call a/t.go '{"path": []}' --as bob --timeout 3s
for _ in {1..40}; do (($(du -smc a?/data/archive | tail -n 1 | cut -f1) < 70)) && break; sleep 1; done

for v in $all; do cp "$v.toml" "$v/validator.toml"; done
by_old restart $all
"$calltree" events a --as bob --json >events 2>out
code=$? seen=$(grep -c '"event"' events)
((code != 0 || seen == calls)) || fault "after going back, events shows $seen of $calls calls and exits with 0"
echo "ok: events shows $seen calls, and exits with $code"
