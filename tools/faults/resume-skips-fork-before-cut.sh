#!/usr/bin/env bash
# A lone ledger is restored from old images, which loses the call LOST. It confirms KEPT, is stopped by a member's certificate, and
# is cut by the runbook. A reader of events that resumes where it is told to, and a mirror, must then have KEPT and not LOST.
# ONLY=mirror judges only the mirror.
# LONGER=1: the restored ledger gets past the readers' height before it is stopped.
# CONTROL=1: it makes no block between the restore and the cut. It needs PostgreSQL's programs. Run it from the root of a checkout.
SEATS=4 UNSHIPPED=1
source tools/postgres.inc
source tools/faults/operators.inc
source "$checkout/tools/faults/recover.inc"
all=$(folders a)
chmod 755 "$work"; mkdir db; new_database "$work/db"
mirror() { says mirror --as bob --postgres "postgres:///postgres?host=$PGHOST&user=bank" --once; }
pay() { run call a/t.go '{"path": []}' --as bob --id "$@" --json; }
ids() { jq -r '.call.id // .id // empty' "$@" | grep -x 'LOST\|KEPT' | sort -u | xargs; }

found a; pay FIRST
crash $all; mkdir images && cp -a $all images && cp -a net other
start $all; pay LOST --receipt lost.receipt; echo "LOST is in block $(jq .height out)."
[ -n "${LONGER:-}" ] || for i in $(seq 40); do pay lost-$i; done
mirror || give_up "the mirror: $(tail -n 1 out)"
"$calltree" events a --as bob --json >read.jsonl 2>notes; cursor=$(tail -n 1 read.jsonl | jq -r .cursor)
crash $all; rm -r $all && mv images/* .
if [ -z "${CONTROL:-}" ]; then
  sleep 3; start $all; pay KEPT --network other; echo "KEPT is in block $(jq .height out)."
  for i in $(seq $((${LONGER:-0} ? 40 : 3))); do pay kept-$i --network other; done
  says verify lost.receipt; sleep 8; crash $all
fi
for v in $all $all; do run recover $v $(printf -- '--from %s ' $(grep -v $v <<<"$all")) --cut a.cut; done
start $all; run accept a.cut --none; confirm; run health --as auditor --wait 60s
[ -z "${CONTROL:-}" ] || pay KEPT

"$calltree" events a --as bob --json >true.jsonl 2>notes; echo "The ledger has: $(ids true.jsonl)"
says verify lost.receipt; echo "verify of LOST exits with $?: $(tail -n 1 out | cut -c1-200)"
says events a --as bob --json --from "$cursor"; tail -n 1 out
resume=$(grep -o 'resume from [0-9.@]*[0-9]' out | head -n 1 | cut -d' ' -f3)
if [ -n "$resume" ]; then
  { jq -c "select(.height < ${resume%%[.@]*})" read.jsonl; "$calltree" events a --as bob --json --from "$resume" 2>notes; } >resumed.jsonl
  reader=$(ids resumed.jsonl)
else reader="no place to resume"; fi
mirror; code=$?; tail -n 2 out
mirrored=$(sql -c "SELECT id FROM calltree.deals WHERE id IN ('LOST', 'KEPT') ORDER BY 1" | xargs)
[ "${ONLY:-}" != mirror ] || reader=KEPT
[ "$reader/$mirrored/$code" = KEPT/KEPT/0 ] || fault "the reader has: $reader. The mirror exits with $code, and has: $mirrored"
echo "ok: both have KEPT alone"
