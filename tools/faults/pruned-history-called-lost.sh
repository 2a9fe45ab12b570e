#!/usr/bin/env bash
# Every validator's archive_mib has pruned the oldest history, and the limit is later raised. That history must stay pruned, so that
# readers get what is left and `health` passes.
# WAY=recover: the backup then moves to new storage, all disks are lost, and the ledger is recovered. CONTROL=1: the limit stays.
# WAY=back: the pruning happens while the validators have gone back to the program EARLIER. CONTROL=1: they do not go back.
SEATS=${SEATS:-4} FORMAT=6 CALLTREE=${1:-${CALLTREE:-}}
source "$(dirname "$0")/cuts.inc"
all=$(folders a)
restart_with_limit() {
  stop $all
  for v in $all; do sed -i '/^archive_mib/d' "$v/validator.toml" && echo "archive_mib = $1" >>"$v/validator.toml"; done
  start $all
  run health --as auditor --wait 60s
}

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
present=$calltree
[[ ${WAY:-} != back || ${CONTROL:-} ]] || calltree=${EARLIER:?}
restart_with_limit 1
until ! ls a?/data/archive | grep -qx '0*1'; do
  ((SECONDS < 120)) || give_up "nothing was pruned"
  sleep 1
done
if [ "${WAY:-}" = back ]; then
  restart_with_limit 1000
else
  mkdir larger && sed -i "s#/storage'#/larger'#" a0/validator.toml && mark_storage a0
  if [ -n "${CONTROL:-}" ]; then restart_with_limit 1; else restart_with_limit 1000; fi
  await_shipment a
  sleep 3
fi
run events a --as bob --json
kept=$(grep -c '"padded"' out)
stop $all
calltree=$present
if [ "${WAY:-}" != back ]; then
  wipe $all
  step recover $all
fi
start $all
sleep 8
"$calltree" events a --as bob --json >events 2>out ||
  fault "events gave $kept before, and now says: $(tail -n 1 out). health: $("$calltree" health --as auditor 2>&1 | tail -n 2)"
step health --as auditor --wait 10s
echo "ok: events gives $(grep -c '"padded"' events), and gave $kept before"
