#!/usr/bin/env bash
# A long batch has paid some lines to b, and goes on with others. Meanwhile b goes on by a cut that splits the first ones. Their
# root has certified that before the run ends, so its exit code must not be 0. CONTROL=1: b is only restarted.
CALLTREE=${1:-} SEATS=${SEATS:-4}
source "$(dirname "$0")/cuts.inc"

found a b
await_shipment b
storage_fails
seq -f '{"id": "PAY-%g", "args": {"path": ["b"]}}' 20 >pay.jsonl
seq -f '{"id": "OWN-%g", "args": {"path": []}}' 480 >>pay.jsonl
file=(pay.jsonl --name a/bob/pay --method a/t.go --rows 500)
"$calltree" batch "${file[@]}" --parallel 1 >outcomes 2>progress &
sender=$!
until (($(grep -c committed outcomes) >= 20)); do
  kill -0 $sender 2>/dev/null || give_up "the batch said: $(tail -n 1 progress)"
  sleep 0.1
done
kill -STOP $sender || give_up "the batch has ended too soon" # It stands for a file that takes longer than the recovery.
trap 'kill -KILL $(jobs -p) 2>/dev/null; wait; rm -rf "$work"' EXIT
crash $(folders b)
storage_returns
if [ -z "${CONTROL:-}" ]; then
  wipe $(folders b)
  run recover $(folders b) --cut b.cut
fi
start $(folders b)
[ -n "${CONTROL:-}" ] || reopen b.cut
kill -CONT $sender
wait $sender
code=$?
says batch "${file[@]}" --outcomes
split=$(grep -c '^[0-9]*  PAY-[0-9]*  split' out)
((code != 0 || split == 0)) || fault "the run exited with 0, and said \"$(tail -n 1 progress)\", though $split lines had been split"
echo "ok: the run exited with $code, and $split lines are split"
