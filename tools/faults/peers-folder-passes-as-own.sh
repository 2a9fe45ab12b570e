#!/usr/bin/env bash
# Validator a0 is stopped for maintenance. The ledger confirms a payment, passes another checkpoint, and then the others lose their
# disks. Their operators fill their folders with copies of a0's. Those lack their votes and their last checkpoint, so they must sign
# nothing. CONTROL=1: each puts back a copy of its own folder, of the same age.
SEATS=${SEATS:-7} CALLTREE=${1:-${CALLTREE:-}}
source "$(dirname "$0")/cuts.inc"

others=$(folders a | tail -n +2)
await_checkpoint() {
  for v in $others; do cp "$v/node.key.mark" "$v.mark"; done
  for v in $others; do
    while cmp -s "$v/node.key.mark" "$v.mark"; do
      ((SECONDS < 200)) || give_up "no checkpoint was made"
      sleep 0.1
    done
  done
}

found a
run call a/t.fund --as bob
await_checkpoint
kill "${pid[a0]}" && wait "${pid[a0]}"
for v in $others; do
  if [ -n "${CONTROL:-}" ]; then cp -a "$v/data" "$v.copy"; else cp -a a0/data "$v.copy"; fi
done
run call a/t.spend --as bob --id first --receipt first.json
await_checkpoint
crash $others
wipe $others

for v in $others; do mv "$v.copy" "$v/data"; done
start $(folders a)
if says call a/t.spend --as bob --id second --receipt second.json --timeout 20s; then
  run verify first.json
  run verify second.json
  says health --as auditor --wait 20s
  fault "bob had 100 and has spent it twice, with no cut. Both receipts verify, and health exits with $?"
fi
echo "ok: $(tail -n 1 out)"
