#!/usr/bin/env bash
# A participant guesses an abort, and the root returns with a commit, so the sale is split. The root then loses that news in a cut,
# and keeps the commit. It must not call the sale applied. CONTROL=1 takes the backup after the news.
# With WHOLE=1 the cut loses nothing, and the news is still on its way.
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
  local from=()
  [ -n "${WHOLE:-}" ] || { wipe "${shop[@]}" && from=(--from backup.tar.gz); }
  run recover "${shop[@]}" "${from[@]}" --cut shop.cut
  grep -i missing out
  run devnet heal
  run devnet recover shop
  run accept shop.cut --none
  enact cut bank shop.cut && confirm
  await committed call shop/shop.sell {} --as bob --id later
}

strand
[ -n "${CONTROL:-}" ] || back_up
run devnet kill shop all
enact expel bank shop
until rm -rf step; says propose settle bank shop "$serial" abort --guess --out step; do # until the lease has lapsed
  ((SECONDS < 120)) || give_up "$(cat out)"
  sleep 1
done
run devnet approve step --guess
run enact step
run devnet heal
if [[ -n ${WHOLE:-} && -z ${CONTROL:-} ]]; then
  run devnet delay 1500 ledgers
  run devnet recover shop
  await 'is split' health bank --as auditor
  run devnet isolate shop
else
  run devnet recover shop
  enact ledger bank shop
  await dropped_by status shop sale --as bob --json
fi
[ -z "${CONTROL:-}" ] || { sleep 1 && back_up; }
cut_shop

run read bank/cash/seller --as auditor --json
grep -q '"value":300' out || give_up "the seller should have been paid for three of four sales: $(cat out)"
says call shop/shop.sell {} --as bob --id sale
echo "sent again, it exits with $?: $(head -n 1 out)"
says status shop sale --as bob --json
(($? == 8)) || fault "the bank never paid for the sale, but status says: $(cut -c1-300 out)"
echo "ok: the sale is still named as split"
