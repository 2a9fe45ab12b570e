#!/usr/bin/env bash
# The bank settles a sale as committed, by its receipt. The root comes back by a cut in which the sale is undecided, and opens without the
# bank, which is let back later. The port must then end the sale as the bank has. CONTROL=1 has the root wait for the bank.
source "$(dirname "$0")/sales.inc"

slow_down
"$calltree" call shop/t.sell {} --as bob --id sale --saved --receipt sale.receipt >sale.out 2>&1 &
seller=$!
await_hold shop
sleep 0.4
run devnet kill shop 3
wait $seller || give_up "$(cat sale.out)"
strand
run validator backup net/validators/shop-v3 backup.tar.gz
enact expel bank shop
enact settle bank shop "$serial" commit --receipt sale.receipt

cut_back shop backup.tar.gz shop.cut
enact cut port shop.cut
if [ -z "${CONTROL:-}" ]; then
  enact expel shop bank && confirm
  await committed call shop/t.fund {} --as bob
  enact cut bank shop.cut
  enact ledger shop bank
else
  enact cut bank shop.cut && confirm
fi
await committed call shop/t.sell {} --as bob
until=$((SECONDS + 60))
while run holds port --json && grep -q '"sale"' out; do
  ((SECONDS < until)) || fault "the port still holds for the sale"
  sleep 1
done

says health --as auditor --wait 5s
echo "health exits with $?: $(tail -n 6 out)"
says events shop --as bob --json
echo "the root's history has $(grep -c '"split"' out) split events"
says status shop sale --as bob
echo "status exits with $?: $(cat out)"
has_sale bank || give_up "the bank lacks the sale"
has_sale port || fault "the bank has committed the sale and the port has aborted it, though neither has lost a block or expelled the other"
echo "ok: the bank and the port have both committed the sale"
