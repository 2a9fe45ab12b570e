#!/usr/bin/env bash
# The shop's commit of a sale reaches only the port, where it waits behind the fence of another deal. The shop's cut then loses the commit.
# Both accept the cut, and the bank has the shop's answer. The shop goes before the port has heard that, or has shown its certificate.
# The two must end the sale the same way. CONTROL=1 has the shop's commit reach nobody.
source "$(dirname "$0")/sales.inc"
# settle LEDGERS SERIAL HOW [--guess] takes one step.
settle() {
  local until=$((SECONDS + 60))
  until rm -rf step; says propose settle "$1" shop "${@:2}" --out step; do
    ((SECONDS < until)) || give_up "$(cat out)"
    sleep 1
  done
  run devnet approve step "${@:4}" && run enact step
}
holds() { run holds "$1" --json && grep -q "\"$2\"" out; }

back_up shop shop.tar.gz
slow_down
run devnet delay 1500 ledgers
run call shop/t.sell {} --as bob --id warmer
"$calltree" call shop/t.sell {} --as bob --id other --saved >other.out 2>&1 &
other=$!
sleep 0.3
run call shop/t.sell {} --as bob --id sale --saved
wait $other || give_up "$(cat other.out)"
run devnet isolate shop
strand
run devnet heal
await '"other"' holds port --json
fenced=$(grep '"other"' out | sed -E 's/.*"serial":"([^"]*)".*/\1/;q')
enact expel bank,port shop
settle bank,port "$fenced" abort --guess
if [ -z "${CONTROL:-}" ]; then
  run devnet cut shop bank
  until=$((SECONDS + 90))
  until
    run devnet recover shop
    sleep 5
    run devnet kill shop all # Only the port's own word must show the commit.
    rm -rf step
    says propose settle port shop "$serial" commit --out step
  do
    ((SECONDS < until)) || give_up "the commit has not come to the port: $(cat out)"
  done
  run devnet heal
  run devnet kill port all
  run devnet recover port
  settle bank "$fenced" commit
  settle port "$fenced" commit
else
  settle bank "$fenced" abort --guess
  settle port "$fenced" abort --guess
fi
holds port sale && holds bank sale || give_up "the sale is no longer held"

cut_back shop shop.tar.gz shop.cut
enact cut port shop.cut
until=$((SECONDS + 60))
until says health shop; grep -q 'closed.*bank' out && ! grep -q 'closed.*port' out; do
  ((SECONDS < until)) || give_up "the shop has not heard the port: $(cat out)"
  sleep 1
done
run devnet cut shop port
enact cut bank shop.cut && confirm
until=$((SECONDS + 60))
while holds bank sale && ! { says health bank; grep -q 'in doubt, since port may have committed' out; }; do
  ((SECONDS < until)) || give_up "the bank still holds the sale: $("$calltree" health)"
  sleep 1
done
run devnet kill shop all
enact expel bank,port shop
rm -rf step
if ! holds port sale; then
  :
elif says propose settle port shop "$serial" commit --out step; then
  run devnet approve step && run enact step
else
  settle port "$serial" abort --guess
fi
! holds bank sale || settle bank "$serial" commit --guess
having=$(for l in bank port; do ! has_sale $l || echo $l; done | xargs)
[[ $having == "bank port" || -z $having ]] || fault "only the $having has the sale"
[[ -z ${CONTROL:-} || -z $having ]] || fault "a commit that reached nobody has been applied"
echo "ok: the ledgers that have the sale are: ${having:-none}"
