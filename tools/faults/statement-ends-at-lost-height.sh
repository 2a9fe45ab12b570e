#!/usr/bin/env bash
# A member reads a balance, with its height. A cut loses that block, and the ledger uses the height again. `statement --from HEIGHT`
# is refused as foreign_cursor, but `--to HEIGHT` is answered from the new history, with another closing balance, and with a
# closing cursor that ends in @1, so that no later statement is refused either. CONTROL=1: the ledger only restarts.
source "$(dirname "$0")/accounts.inc"
field() { tail -n 1 out | grep -o "\"$1\":[^,}]*" | head -n 1 | cut -d: -f2 | tr -d '"'; }
found a
bank
await_shipment a
storage_fails
for n in 1 2 3 4 5; do run call a/bank.pay '{"n": 20, "to": "a"}' --as bob; done
run read a/bank/payee --as bob --json
height=$(field height) value=$(field value)
crash $(folders a)
storage_returns
if [ -z "${CONTROL:-}" ]; then
  wipe $(folders a)
  run recover $(folders a) --cut a.cut
fi
start $(folders a)
[ -n "${CONTROL:-}" ] || run accept a.cut --none && confirm
run health --as auditor --wait 90s
for n in $(seq 100); do
  run call a/bank.pay '{"n": 1, "to": "a"}' --as bob --json
  (($(field height) > height)) && break
done
says statement a/bank/payee --as bob --from "$height"; echo "--from $height exits with $?"
says statement a/bank/payee --as bob --to "$height" --json || { echo "ok: it is refused: $(tail -n 1 out)"; exit 0; }
[ "$(field balance)" = "$value" ] ||
  fault "read gave $value at height $height, and statement --to $height exits with 0 and closes with $(field balance), at cursor $(field cursor)"
echo "ok: the statement closes with the value that was read"
