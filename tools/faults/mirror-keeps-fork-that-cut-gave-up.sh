#!/usr/bin/env bash
# A lone ledger confirms KEPT, is backed up, and is restored from older images. It confirms LOST, and a mirror
# follows it. KEPT's receipt stops it. `recover` reports two histories, and the operators keep the backup's. The mirror
# must then have KEPT and not LOST.
# CONTROL=1: the mirror does not run until the cut. It needs PostgreSQL's programs. Run it from the root of a checkout.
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
mirror || give_up "the mirror: $(tail -n 1 out)"
crash $all; mkdir images && cp -a $all net images
start $all; pay KEPT --receipt kept.receipt; echo "KEPT is in block $(jq .height out)."
sleep 1; stop $all; for v in a0 a1 a2; do run validator backup $v nightly-$v; done
rm -r $all net && mv images/* .; rm -rf cache
sleep 3; start $all; pay LOST; echo "LOST is in block $(jq .height out)."
for i in $(seq ${MORE:-80}); do pay lost-$i; done; echo "The fork has reached block $(jq .height out)."
[ -n "${CONTROL:-}" ] || mirror || give_up "the mirror: $(tail -n 1 out)"
says verify kept.receipt; sleep 8; grep -q 'rolled back' a1.log || give_up "the receipt has not stopped the ledger"
crash $all

backups=$(printf -- '--from %s ' nightly-*)
for v in $all $all; do
  says recover $v $backups --dry-run; cp out listed
  keep=$(history_in listed nightly)
  [ -n "$keep" ] || continue # It has entered the cut.
  says recover $v $backups --keep "$keep" --cut a.cut ||
    run recover $v $backups --keep "$keep" --state "$(state_in out)" --cut a.cut
done
start $all; run accept a.cut --none; confirm; run health --as auditor --wait 60s
"$calltree" events a --as bob --json >true.jsonl 2>notes
[ "$(ids true.jsonl)" = KEPT ] || give_up "the ledger has: $(ids true.jsonl)"

mirror; code=$?; tail -n 3 out
mirrored=$(sql -c "SELECT id FROM calltree.deals WHERE id IN ('LOST', 'KEPT') ORDER BY 1" | xargs)
[ "$mirrored/$code" = KEPT/0 ] || fault "the ledger has KEPT alone. The mirror exits with $code, and has: $mirrored"
echo "ok: the mirror has KEPT alone"
