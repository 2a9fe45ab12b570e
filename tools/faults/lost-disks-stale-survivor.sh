#!/usr/bin/env bash
# Four disks are lost. One of the three survivors had been down for so long that the others have pruned the blocks that it lacks.
# Every step of the runbook must pass, and the last confirmed call must be kept.
source "$(dirname "$0")/cuts.inc"

found a b
crash a0 a1 a2
sed -i 's/^block_log_mib = .*/block_log_mib = 1/' a[01]/validator.toml
start a0 a1
printf 'def run(ctx, pad):\n    pass\nmethod(run, takes = {"pad": str}, any_member = True)\n' >big.star
decree contract big --source big.star
head -c 54000000 /dev/urandom | base64 -w 60000 | awk '{printf "{\"id\":\"big%d\",\"args\":{\"pad\":\"%s\"}}\n", NR, $0}' >big.jsonl
storage_fails
run batch $(named big.jsonl a/bob) --method a/big.run --parallel 8
sleep 30
run call a/t.go '{"path": []}' --as bob --id last --receipt receipts
crash a0 a1 a3 a4 a5 a6
wipe a3 a4 a5 a6
storage_returns

sources=(--receipts receipts)
for v in a0 a1 a2; do
  step validator backup $v $v.tar.gz
  sources+=(--from $v.tar.gz)
done
for v in a0 a1 a2 a3 a0 a1 a2 a4 a5 a6; do step recover $v "${sources[@]}" --cut a.cut; done
start $(folders a)
reopen a.cut
step status a last --as bob
step verify receipts
step call a/t.go '{"path": ["b"]}' --as bob --id after
echo "ok: every step passes, the last call is kept, and a new one commits"
