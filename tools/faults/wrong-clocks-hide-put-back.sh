#!/usr/bin/env bash
# A ledger's machines are put back to images, and their clocks with them. Its backup and its member both show a block that it has
# lost, so it must confirm no call. CASE=setback: the clocks are right, but they had been ahead and were put right in a lost block.
# CONTROL=1: the clocks are always right.
source "$(dirname "$0")/devnet.inc"
if [ -n "${1:-}" ]; then cp "$1" "$calltree"; else must go build -o "$calltree" ./cmd/calltree; fi
cd "$work" && mkdir storage || exit 2
up --ledgers a --members bob --seats 4 --engine "${ENGINE:-simplex}" --backup "$work/storage"
run() { must "$calltree" "$@"; }
skew() { [ -n "${CONTROL:-}" ] || for seat in 0 1 2 3; do run devnet skew a $seat -- "$1"; done; }
cat >t.star <<'END'
def fund(ctx):
    ctx.open(ctx.submitter)
    ctx.credit(ctx.submitter, 100)
method(fund, takes = {}, any_member = True)
END
run devnet deploy a t.star
run call a/t.fund --as bob --id PAY-0
sleep 15 # The first checkpoint is shipped.
run devnet kill a all
cp -a net/validators images
imaged=$SECONDS
run devnet recover a
if [ "${CASE:-}" = setback ]; then skew 8000; sleep 5; skew 0; sleep 5; fi
for i in {1..100}; do run call a/t.fund --as bob --id "PAY-$i"; done
sleep 15
run recover net/validators/a-v3 --dry-run
run devnet kill a all
rm -r net/validators && mv images net/validators
[ "${CASE:-}" = setback ] || skew $(((imaged - SECONDS) * 1000))
sleep 3
timeout 10 "$calltree" devnet recover a >out 2>&1
if "$calltree" call a/t.fund --as bob --id PAY-1 --timeout 10s >out 2>&1; then
  run read a/t/bob --as auditor
  echo "FAULT: PAY-1 has committed again for the folder that had seen it, and bob has $(cat out) of the backup's 10100"
  exit 1
fi
echo "ok: $(grep -l 'has been rolled back' net/validators/*/validator.log | wc -l) validators stopped"
