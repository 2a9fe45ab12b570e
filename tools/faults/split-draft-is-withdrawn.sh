#!/usr/bin/env bash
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
