#!/usr/bin/env bash
# A ledger loses a majority of its keys, so recovery.md sends its operators to "Found the consortium again", which needs an export.
# By default every folder is lost too, and the shipped backup is sound. With KEPT=1, an operator has its folder and has lost its keys.
# CONTROL=1: the operator has both. If a fix adds another way to export, add it to `exports`.
SEATS=${SEATS:-4} CALLTREE=${1:-${CALLTREE:-}}
source "$(dirname "$0")/cuts.inc"

found a
run call a/t.fund --as bob
await_shipment a
crash $(folders a)
keyless=$(folders a | tail -n +$((seats / 2 + 1))) operator=a0
for v in $keyless; do rm "$v"/*.key*; done
if [ -n "${CONTROL:-}" ]; then
  :
elif [ -n "${KEPT:-}" ]; then
  operator=a$((seats - 1))
else
  wipe $(folders a)
  says recover a0
  grep -q '^Rebuilt the ledger' out || give_up "the backup is not sound: $(tail -n 2 out)"
fi

exports() {
  says recover $operator --export state.jsonl || says validator verify-backup $operator storage --export state.jsonl ||
    { says validator backup $operator a.tar.gz && says validator verify-backup $operator a.tar.gz --export state.jsonl; }
}
exports || fault "$operator cannot export the state: $(head -n 1 out)"
grep -q '/bob","value":100}' state.jsonl || fault "the export lacks bob's balance"
echo "ok: the state has been exported"
