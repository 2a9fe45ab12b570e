#!/usr/bin/env bash
# A cut loses some of bob's calls, and he is paid after it. The ledger then loses its disks again, and recover is given his file of
# receipts, which still has the lost ones. It must not call the sound backup forged or incomplete.
# CONTROL=1 gives only the receipt from after the cut.
SEATS=4 CALLTREE=${1:+$(realpath "$1")}
source "$(dirname "$0")/cuts.inc"

found a
all=($(folders a))
# The first lost block must have a receipt, and an idle ledger makes empty ones. So storage returns until it fails just before a call.
until=$((SECONDS + 120))
while true; do
  await_shipment a
  storage_fails
  run call a/t.fund --as bob --json
  first_lost=$(jq .height out)
  says recover a1 --dry-run --from storage.away --json
  ! grep -q "\"last_block\":$((first_lost - 1))\b" out || break
  ((SECONDS < until)) || give_up "the backup never ended just before a call: $(tail -n 3 out)"
  storage_returns
done
printf '{"id":"n%s","method":"a/t.fund","args":{}}\n' $(seq 20) >calls.jsonl
run batch calls.jsonl --name a/bob/calls --parallel 1 --rows 20
"$calltree" events a --as bob --receipts >receipts.json 2>events.log || give_up "$(cat events.log)"
crash "${all[@]}"
wipe "${all[@]}"
storage_returns
run recover "${all[@]}" --cut first.cut --receipts receipts.json
kept=$(sed -nE "s/.*keeps its blocks up to ([0-9]+).*/\1/p" out)
grep -q "block $((kept + 1)) was certified" out || give_up "no receipt is of the first lost block"
start "${all[@]}"
run accept first.cut --none && confirm
run health --as auditor --wait 90s
[ -z "${CONTROL:-}" ] || rm receipts.json
run call a/t.fund --as bob --id PAID --receipt receipts.json
await_shipment a
crash "${all[@]}"
wipe "${all[@]}"

says recover "${all[@]}" --receipts receipts.json --cut second.cut --accept-damage || give_up "$(tail -n 3 out)"
said=$(grep -m 1 -E 'forged|another block' out) || { echo "ok: the backup is taken as sound" && exit; }
start "${all[@]}"
run accept second.cut --none && confirm
run health --as auditor --wait 90s
says status a PAID --as bob || said+=". With --accept-damage, a payment that the backup has is lost"
fault "$said"
