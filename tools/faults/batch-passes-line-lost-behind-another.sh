#!/usr/bin/env bash
# A batch's line commits on its root a, and waits to be applied on b, which is down. The next line commits on a alone, and waits
# its turn to be reported. A cut of a keeps the first and loses the second. The batch sees that cut, and then reports both lines as
# committed and exits with 0. CONTROL=1: a only restarts.
CALLTREE=${1:-} SEATS=${SEATS:-4}
source "$(dirname "$0")/cuts.inc"
signal() { for v in $(folders "$2"); do kill "-$1" "${pid[$v]}"; done; }
found a b
cat >pay.jsonl <<'END'
{"id": "INV-0", "args": {"path": []}}
{"id": "INV-1", "args": {"path": ["b"]}}
{"id": "INV-2", "args": {"path": []}}
END
# The pauses only make sure that b goes down between its vote and the decision, and that the backup ends between the two lines.
signal STOP b
"$calltree" batch $(named pay.jsonl a/bob) --method a/t.go --parallel 1 --timeout 3m --csv outcomes.csv 2>notes &
batch=$!
for _ in $(seq 50); do says status a INV-1 --as bob --json; grep -q '"pending"' out && break; sleep .1; done
sleep .5; signal STOP a; signal CONT b; sleep 1.5
crash $(folders b)
kill -STOP $batch
signal CONT a
for _ in $(seq 30); do says status a INV-1 --as bob && break; sleep .2; done
says status a INV-1 --as bob || { kill -CONT $batch; give_up "INV-1 has not committed"; }
await_shipment a
storage_fails
kill -CONT $batch
for _ in $(seq 75); do says status a INV-2 --as bob && break; sleep .2; done
run status a INV-2 --as bob
sleep 2
crash $(folders a)
storage_returns
[ ! -e outcomes.csv ] || give_up "the batch has ended early"
if [ -z "${CONTROL:-}" ]; then
  wipe $(folders a)
  run recover $(folders a) --cut a.cut
fi
start $(folders a) $(folders b)
wait $batch; code=$?
cut -c 1-330 outcomes.csv; tail -n 1 notes; echo "batch exits with $code"
[ -n "${CONTROL:-}" ] || { run accept a.cut --none; decree cut a.cut && confirm; }
run health --as auditor --wait 90s
says status a INV-2 --as bob; status=$?
echo "status of INV-2 exits with $status: $(tail -n 1 out)"
((code != 0 || status == 0)) || fault "batch has seen the cut that lost a line, and exits with 0: $(grep INV-2 outcomes.csv)"
echo "ok: the exit code agrees with the ledger"
