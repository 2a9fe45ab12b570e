#!/usr/bin/env bash
<<<<<<< main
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
||||||| base
=======
# A co-signed draft pays on another ledger, and its root then loses it in a cut. Nobody may be told that it is withdrawn, or
# that its id is another call's, since its parties would agree it afresh. With FORMAT=4 no peer can list it, and it is reconciled.
source "$(dirname "$0")/cuts.inc"

cat >t.star <<'END'
def sell(ctx):
    ctx.call("bank/t.pay")
def pay(ctx):
    ctx.open("seller")
    ctx.credit("seller", 100)
method(sell, any_member = True)
method(pay, called_by = ["shop/t"])
END
up --ledgers shop,bank --members buyer,seller --scheme ed25519 ${FORMAT:+--format "$FORMAT"}
shop=(net/validators/shop-v{0..6})
for ledger in shop bank; do run devnet deploy $ledger t.star; done
run prepare shop/t.sell {} --signers buyer,seller --id sale --out sale.call
run send sale.call --as buyer
run sign sale.call --as buyer,seller
sleep 1
run devnet kill shop 6
run submit sale.call --as buyer
run devnet kill shop all
run validator backup "${shop[6]}" backup.tar.gz
wipe "${shop[@]}"
step recover "${shop[@]}" --from backup.tar.gz --cut shop.cut
[ -z "${FORMAT:-}" ] || run devnet switch bank
run devnet recover shop
step accept shop.cut
step propose cut bank shop.cut --out cut.proposal
run devnet approve cut.proposal
step enact cut.proposal
step health --wait 120s
echo sale >found
[ -z "${FORMAT:-}" ] || step reconcile shop --as buyer --committed found

for command in submit withdraw submit; do
  says $command sale.call --as seller
  [[ $? == [58] ]] && grep -q split out || fault "$command says: $(cat out)"
done
cat out
step inbox --as seller
grep -q sale out && fault "the draft is still open: $(cat out)"
step read bank/t/seller --as auditor --json
grep -q '"value":100' out || fault "after one sale of 100, the seller has $(cat out)"
echo "ok: nobody is told that the sale did not happen"
>>>>>>> theirs
