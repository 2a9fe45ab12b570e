#!/usr/bin/env bash
# One validator has an archive_mib, and the others keep everything. Those lose their disks, and are recovered from the one. Nobody but
# it chose to prune, so readers must get an error for the lost history. CONTROL=1: no validator has a limit.
SEATS=${SEATS:-4} CALLTREE=${1:-${CALLTREE:-}}
source "$(dirname "$0")/cuts.inc"
all=$(folders a)

found a
cat >p.star <<'END'
def pad(ctx, text):
    ctx.emit("padded", {"text": text})
method(pad, takes = {"text": str}, any_member = True)
END
decree contract p --source p.star
head -c $((600 * 21000)) /dev/urandom | base64 -w 28000 |
  awk '{printf "{\"id\":\"i%d\",\"method\":\"a/p.pad\",\"args\":{\"text\":\"%s\"}}\n", NR, $0}' >calls.jsonl
run batch $(named calls.jsonl a/bob) --parallel 8
sleep 35 # Three checkpoints' worth are never pruned.
stop $all
sed -i '/^backup =/d' a0/validator.toml
[ -n "${CONTROL:-}" ] || { sed -i '/^archive_mib/d' a1/validator.toml && echo "archive_mib = 1" >>a1/validator.toml; }
start $all
run health --as auditor --wait 60s
run events a --as bob --json
[ "$(grep -c '"padded"' out)" = 600 ] || give_up "events lacks some from the start"
stop $all
wipe $(grep -vx a1 <<<"$all")
step recover $all
cat out
start $all
sleep 8
says health --as auditor --wait 5s
health=$?
"$calltree" events a --as bob --json >events 2>out
code=$? count=$(grep -c '"padded"' events)
((code != 0 || count == 600)) || fault "events exits with 0, and gives $count of 600. health exits with $health. $(cat out)"
echo "ok: events exits with $code, and gives $count"
