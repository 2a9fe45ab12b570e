#!/usr/bin/env bash
# A batch's line commits on its root a, and waits to be applied on b. Both ledgers go down, and a goes on by a cut that loses the
# commit. The batch sees that, reports the line as unknown (beyond_cut), and exits with 0, which says that every line has committed.
# CONTROL=1: both ledgers only restart.
source "$(dirname "$0")/accounts.inc"
signal() { for v in $(folders "$2"); do kill "-$1" "${pid[$v]}"; done; }
found a b
await_shipment a
storage_fails
cat >pay.jsonl <<'END'
{"id": "INV-1", "args": {"path": []}}
{"id": "INV-2", "args": {"path": ["b"]}}
END
# The pauses only make sure that b goes down between its vote and the decision.
signal STOP b
"$calltree" batch $(named pay.jsonl a/bob) --method a/t.go --timeout 3m >outcomes 2>notes &
batch=$!
for _ in $(seq 50); do says status a INV-2 --as bob --json; grep -q '"pending"' out && break; sleep .1; done
sleep .5; signal STOP a; signal CONT b; sleep 1.5
crash $(folders b)
signal CONT a
for _ in $(seq 30); do says status a INV-2 --as bob && break; sleep .2; done
run status a INV-2 --as bob
sleep 2
crash $(folders a)
storage_returns
if [ -z "${CONTROL:-}" ]; then
  wipe $(folders a)
  run recover $(folders a) --cut a.cut
fi
start $(folders a) $(folders b)
if [ -z "${CONTROL:-}" ]; then
  run accept a.cut --none
fi
wait $batch; code=$?
cat outcomes; tail -n 2 notes; echo "batch exits with $code"
[ -n "${CONTROL:-}" ] || { decree cut a.cut && confirm; }
run health --as auditor --wait 90s
says status a INV-2 --as bob; status=$?
echo "status of INV-2 exits with $status: $(tail -n 1 out)"
((code != 0 || status == 0)) || fault "batch exits with 0, though it knows that a line was lost: $(grep INV-2 outcomes | cut -c 1-100)"
echo "ok: the exit code agrees with the ledger"
