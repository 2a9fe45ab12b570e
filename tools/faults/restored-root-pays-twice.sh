#!/usr/bin/env bash
# A participant settles a tree as a commit on the root's own answer, and the root is then recovered from before that commit.
# It must say that the sale is split, and the same id must not pay again. With RECEIPT=1 the settlement goes by the receipt.
source "$(dirname "$0")/cuts.inc"

await() { # TEXT COMMAND...
  local until=$((SECONDS + 60))
  until says "${@:2}"; grep -q "$1" out; do
    ((SECONDS < until)) || give_up "${*:2} said: $(tail -n 3 out)"
    sleep 0.5
  done
}
enact() { rm -rf step && run propose "$@" --out step && run devnet approve step && run enact step; }
cat >shop.star <<'END'
def sell(ctx):
    ctx.call("bank/cash.pay")
method(sell, takes = {}, any_member = True)
END
cat >cash.star <<'END'
def fund(ctx):
    ctx.open("seller")
def pay(ctx):
    ctx.credit("seller", 100)
method(fund, takes = {}, any_member = True)
method(pay, takes = {}, called_by = ["shop/shop"])
END
up --ledgers shop,bank --members bob --engine "${ENGINE:-simplex}"
shop=(net/validators/shop-v{0..6})
run devnet deploy shop shop.star
run devnet deploy bank cash.star
run call bank/cash.fund {} --as bob
run call shop/shop.sell {} --as bob --id first
run devnet delay 900 ledgers
sleep 3
run call shop/shop.sell {} --as bob --id warm
"$calltree" call shop/shop.sell {} --as bob --id sale --saved --receipt sale.receipt >sale 2>&1 &
sale=$!
sleep 1
run devnet kill shop 6
wait $sale || give_up "the sale: $(cat sale)"
run devnet isolate shop
run devnet kill shop all
run devnet kill bank all
run devnet delay 0
run validator backup "${shop[6]}" backup.tar.gz
run devnet recover shop
run devnet recover bank
await '"sale"' holds bank --json
serial=$(sed -E 's/.*"serial":"([^"]*)".*/\1/;q' out)
await committed status shop sale --as bob
enact expel bank shop
enact settle bank shop "$serial" commit ${RECEIPT:+--receipt sale.receipt}
run devnet kill shop all
wipe "${shop[@]}"
run devnet heal

step recover "${shop[@]}" --from backup.tar.gz --cut shop.cut
run devnet recover shop
step accept shop.cut --none
enact cut bank shop.cut && confirm
says status shop sale --as bob
(($? == 8)) || fault "status does not say that the sale is split: $(cat out)"
says call shop/shop.sell {} --as bob --id sale && fault "the same id has committed again"
step call shop/shop.sell {} --as bob --id later
step read bank/cash/seller --as auditor --json
grep -q '"value":400' out || fault "after four sales of 100, the seller has $(cat out)"
echo "ok: the root names the sale as split, and the seller was paid for it once"
