#!/usr/bin/env bash
# A co-signed deal commits on a and b, and a loses it in a cut. A signer withdraws the draft while a is closed, as the runbook says,
# and tries again if told to. b has applied the deal, so no withdrawal may succeed. CONTROL=1 withdraws once a is open.
SEATS=${SEATS:-4} CALLTREE=${1:+$(realpath "$1")}
source "$(dirname "$0")/cuts.inc"

found a b
run prepare a/t.go '{"path": ["b"]}' --signers bob,auditor --id sale --out sale.call
run sign sale.call --as bob,auditor
await_shipment a
storage_fails
run submit sale.call --as bob
crash $(folders a)
wipe $(folders a)
storage_returns
run recover $(folders a) --cut a.cut
start $(folders a)
run accept a.cut --none
open() { decree cut a.cut && confirm && run health --as auditor --wait 90s; }
[ -z "${CONTROL:-}" ] || open
for try in 1 2; do
  says withdraw sale.call --as auditor --timeout 15s
  code=$?
  echo "withdrawal $try exits with $code: $(cat out)"
  ((code != 0)) || break
done
[ -n "${CONTROL:-}" ] || open
run read b/t/k/sale --as auditor --json
! grep -q '"value":null' out || give_up "b lacks the sale"
says status a sale --as bob
echo "status exits with $?: $(cat out)"
((code != 0)) || fault "b has applied the sale, and a has certified it as withdrawn"
echo "ok: the sale cannot be withdrawn"
