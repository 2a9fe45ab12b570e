#!/usr/bin/env bash
# A participant settles a tree as a commit, and the root's own commit reaches it later. The root then loses that commit in a cut.
# The sale must be named as split. CONTROL=1 leaves the settlement out.
CALLTREE=${1:+$(realpath "$1")}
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
    ctx.insert("sold/" + ctx.id, {})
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
up --ledgers shop,bank --members bob --seats 4 --engine "${ENGINE:-simplex}"
shop=(net/validators/shop-v{0..3})
run devnet deploy shop shop.star
run devnet deploy bank cash.star
run call bank/cash.fund {} --as bob
run call shop/shop.sell {} --as bob --id first

back_up() {
  run devnet kill shop 3
  run validator backup "${shop[3]}" backup.tar.gz
  run devnet recover shop
}
# strand commits the sale on the root, and cuts that off before the bank has heard.
strand() {
  run devnet delay 900 ledgers
  sleep 3
  run call shop/shop.sell {} --as bob --id warm
  run call shop/shop.sell {} --as bob --id sale --saved --receipt sale.receipt
  run devnet isolate shop
  run devnet kill bank all # with what was on its way
  run devnet delay 0
  run devnet recover bank
  await '"sale"' holds bank --json
  serial=$(sed -E 's/.*"serial":"([^"]*)".*/\1/;q' out)
}
cut_shop() {
  run devnet kill shop all
  wipe "${shop[@]}"
  run recover "${shop[@]}" --from backup.tar.gz --cut shop.cut
  run devnet recover shop
  run accept shop.cut --none
  enact cut bank shop.cut && confirm
  await committed call shop/shop.sell {} --as bob --id later
}

back_up
strand
enact expel bank shop
[ -n "${CONTROL:-}" ] || enact settle bank shop "$serial" commit --receipt sale.receipt
run devnet heal
enact ledger bank shop
await '"applied":true' status shop sale --as bob --json
cut_shop

says read bank/cash/seller shop/shop/sold/sale --as auditor --json
cat out
says health --as auditor --wait 15s
echo "health exits with $?: $(grep -i split out)"
says status shop sale --as bob
(($? == 8)) || fault "the bank has paid for the sale and the shop has lost it, but status names no split: $(cat out)"
echo "ok: the sale is named as split"
