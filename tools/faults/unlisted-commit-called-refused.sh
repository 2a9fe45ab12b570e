#!/usr/bin/env bash
# A sale is applied everywhere. Its root is cut back to when it was undecided, and opens without the participants. The root cannot know
# what became of the sale, so it must not certify a refusal, which says that nothing changed. CONTROL=1 has it wait for them.
source "$(dirname "$0")/sales.inc"

slow_down
"$calltree" call shop/t.sell {} --as bob --id sale >sale.out 2>&1 &
seller=$!
await_hold shop
sleep 0.4
run devnet kill shop 3
wait $seller || give_up "$(cat sale.out)"
run devnet delay 0
run validator backup net/validators/shop-v3 backup.tar.gz
cut_back shop backup.tar.gz shop.cut
if [ -z "${CONTROL:-}" ]; then
  sleep 3
  enact expel shop bank
  enact expel shop port
else
  enact cut bank,port shop.cut
fi
confirm
await committed call shop/t.fund {} --as bob
has_sale bank && has_sale port || give_up "the participants lack the sale"

says call shop/t.sell {} --as bob --id sale
echo "sending it again exits with $?"
says status shop sale --as bob
code=$?
((code != 4)) || fault "the bank and the port have paid for the sale, but status says: $(tail -n 1 out)"
echo "ok: status exits with $code"
