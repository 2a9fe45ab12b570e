#!/usr/bin/env bash
# Long after a cut, a payee opens fresh books with examples/payments/reconcile.py, and then gets a second account. Every later run
# fails, and says to undo blocks that stand. CONTROL=1: the ledger has had no cut.
example=$PWD/examples/payments CALLTREE=${1:-} SEATS=${SEATS:-4}
source "$(dirname "$0")/cuts.inc"

found cash
cat >bank.star <<'END'
def pay(ctx, payee):
    ctx.open("balance/" + payee + "/USD")
    ctx.credit("balance/" + payee + "/USD", 100)
method(pay, takes = {"payee": str}, any_member = True)
END
decree contract bank --source bank.star
await_shipment cash
if [ -z "${CONTROL:-}" ]; then
  crash $(folders cash)
  wipe $(folders cash)
  run recover $(folders cash) --cut cash.cut
  start $(folders cash)
  run accept cash.cut --none && confirm
  run health --as auditor --wait 90s
fi

"$calltree" gateway --as auditor --listen 127.0.0.1:0 --token-file token >gateway.log 2>&1 &
run call cash/bank.pay '{"payee": "auditor:1"}' --as bob
for _ in {1..100}; do grep -q ^Gateway gateway.log && break; sleep 0.1; done
reconcile() { python3 -B "$example/reconcile.py" "$(awk '/^Gateway/ {print $2}' gateway.log)" token books.db; }
must reconcile
run call cash/bank.pay '{"payee": "auditor:2"}' --as bob
reconcile >out 2>&1 || reconcile >out 2>&1 || fault "the books can no longer be kept: $(tail -n 1 out)"
grep -q '1 changes, for 100' out || fault "the payment was not booked: $(cat out)"
echo "ok: the new account's payment is booked"
