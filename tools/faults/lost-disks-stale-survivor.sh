#!/usr/bin/env bash
# Four disks are lost. One of the three survivors had been down for so long that the others have pruned the blocks that it lacks.
# Only two operators then give the newest state, so the others must be asked for it. Every step of the runbook must pass, and the last
# confirmed call must be kept.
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
until=$((SECONDS + 300))
while compgen -G 'a[01]/data/order/00000000000[012]-*.log' >/dev/null; do
  ((SECONDS < until)) || give_up "the logs have not been pruned: $(ls a[01]/data/order)"
  # A log is pruned up to a checkpoint only once enough bytes have followed that, and the batch may have fallen between two.
  run call a/big.run "{\"pad\": \"$(head -c 45000 /dev/urandom | base64 -w 0)\"}" --as bob
done
run call a/t.go '{"path": []}' --as bob --id last --receipt receipts
crash a0 a1 a3 a4 a5 a6
wipe a3 a4 a5 a6
storage_returns

sources=(--receipts receipts)
for v in a0 a1 a2; do
  step validator backup $v $v.tar.gz
  sources+=(--from $v.tar.gz)
done
for v in a0 a1; do step recover $v "${sources[@]}" --cut a.cut; done
state=$(sed -n 's/^Taken: .* with the hash \([0-9a-f]*\).*/\1/p' out)
! says recover a3 "${sources[@]}" --cut a.cut && grep -q -e --state out || fault "a3 is not asked about the word of two: $(tail -n 4 out)"
for v in a2 a3; do step recover $v "${sources[@]}" --cut a.cut --state "$state"; done
for v in a0 a1 a2 a4 a5 a6; do step recover $v "${sources[@]}" --cut a.cut; done
start $(folders a)
reopen a.cut
step status a last --as bob
step verify receipts
step call a/t.go '{"path": ["b"]}' --as bob --id after
echo "ok: every step passes, the last call is kept, and a new one commits"
