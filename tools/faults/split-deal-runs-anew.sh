#!/usr/bin/env bash
# docs/errors.md: `dropped_by` names the ledgers that will never apply a split deal, and "sending it again changes nothing". Ledger b
# loses its part of a deal in a cut, and names it as split. Its root a, whose backup is older, is cut later, and loses the deal too. Ledger
# a ignores b's news of it. Sent again, as "After a cut" advises, the deal commits on b, whose history still says that it never will.
# THIRD=1: a third ledger has kept the deal, and accepts the cut after b. The deal does not run again, but its outcome no longer names b.
# CONTROL=1: a's backup has the deal, and lacks only the news of the split.
SEATS=${SEATS:-4}
source "$(dirname "$0")/operators.inc"
found a b ${THIRD:+c}
deal=(call a/t.go "{\"path\": [\"b\"${THIRD:+, \"c\"}]}" --as bob --id deal)
keep() { await_shipment "$1"; cp -a "storage/$1" "$1.kept"; }
lose() {
  crash $(folders "$1")
  wipe $(folders "$1")
  rm -rf "storage/$1" && mv "$1.kept" "storage/$1"
  run recover $(folders "$1") --cut "$1.cut"
  start $(folders "$1")
  run accept "$1.cut" --none
  [ "$1${THIRD:+3}" != a3 ] || { enact_on a cut b.cut; enact_on b cut a.cut; sleep 8; }
  decree cut ?.cut && confirm # a has also lost its acceptance of the cut of b
  show health --as auditor --wait 60s || give_up "$1 has not opened"
}
keep b
[ -n "${CONTROL:-}" ] || keep a
run "${deal[@]}"
[ -z "${CONTROL:-}" ] || keep a
lose b
for _ in $(seq 20); do show "${deal[@]}" || break; sleep 1; done
grep -q split out && ! has_deal b || give_up "the deal is not split"
lose a
show "${deal[@]}" --json; again=$?
((again != 8)) || grep -Eq '"(dropped_by|unapplied)":\[[^]]*"b"' out || fault "b lacks the deal, and has said so, but the outcome no longer names it"
show events b --as bob; history=$?
has_deal b && ((history == 8)) &&
  fault "b has applied a deal that it had said it never would: the call exits $again, and b's events exit $history"
echo "ok: the outcome, b's state and b's history agree"
