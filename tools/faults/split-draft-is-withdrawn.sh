#!/usr/bin/env bash
# A co-signed payment from a to b commits, and a cut of its root a loses it, so it is named as split: b has paid. The inbox shows
# the draft as waiting, `withdraw` exits with 0 and a certified rejection, and from then on `submit` says "rejected" too. The
# parties agree on it afresh under a new id, as that rejection tells them, and b pays again. CONTROL=1: a only restarts.
source "$(dirname "$0")/accounts.inc"
found a b
bank
run prepare a/bank.pay '{"n": 100, "to": "b"}' --signers bob,auditor --id SALE-1 --out sale.call
run send sale.call --as bob
await_shipment a
storage_fails
run sign sale.call --as bob,auditor
run submit sale.call --as bob
sleep 1
crash $(folders a)
storage_returns
if [ -z "${CONTROL:-}" ]; then
  wipe $(folders a)
  run recover $(folders a) --cut a.cut
  start $(folders a)
  run accept a.cut --none
  decree cut a.cut && confirm
else
  start $(folders a)
fi
run health --as auditor --wait 90s

says status a SALE-1 --as bob; echo "status exits with $?: $(head -n 1 out)"
says inbox show SALE-1 --as auditor; echo "the inbox says: $(tail -n 1 out)"
says withdraw sale.call --as auditor --receipt withdrawn.json; withdrawn=$?; echo "withdraw exits with $withdrawn: $(head -n 1 out)"
says submit sale.call --as bob; again=$?; echo "submit exits with $again: $(tail -n 1 out)"
says verify withdrawn.json --draft sale.call; verified=$?; echo "verify of the withdrawal's receipt exits with $verified"
if ((withdrawn == 0 || again == 3)); then
  run call a/bank.pay '{"n": 100, "to": "b"}' --as bob,auditor --id SALE-2
  fault "SALE-1 has paid 100 on b, yet withdraw exits with $withdrawn, submit with $again and verify with $verified." \
    "Agreed afresh, as they advise, it has paid $(balance b/bank/payee)"
fi
echo "ok: the payment is never called rejected"
