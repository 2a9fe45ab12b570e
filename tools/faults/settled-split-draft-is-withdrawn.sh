#!/usr/bin/env bash
# A root commits a co-signed sale and loses its disks. Its participants settle the sale by its receipt, and the root comes back by a cut
# that lacks it. The sale is split, so no withdrawal of it may succeed. CONTROL=1 lets the root's own commit arrive instead.
source "$(dirname "$0")/sales.inc"

back_up shop backup.tar.gz
run prepare shop/t.sell {} --signers bob,eve --id sale --out sale.call
run sign sale.call --as eve
run sign sale.call --as bob
if [ -n "${CONTROL:-}" ]; then
  run submit sale.call --as bob
else
  slow_down
  run submit sale.call --as bob --saved --receipt sale.receipt
  strand
  enact expel bank,port shop
  enact settle bank,port shop "$serial" commit --receipt sale.receipt
fi
cut_back shop backup.tar.gz shop.cut
enact cut bank,port shop.cut && confirm
await committed call shop/t.sell {} --as bob --id later
has_sale bank && has_sale port && ! has_sale shop || give_up "the sale is not split"

says status shop sale --as bob
echo "status exits with $?"
says submit sale.call --as bob
echo "the same draft, sent again, exits with $?: $(tail -n 4 out)"
says events shop --as eve --json
echo "the co-signer's history has $(grep -c '"split"' out) split events"
says withdraw sale.call --as eve && fault "the bank and the port have paid for the sale, and yet it is withdrawn: $(cat out)"
echo "ok: the sale cannot be withdrawn: $(tail -n 1 out)"
