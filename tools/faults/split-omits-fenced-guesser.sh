#!/usr/bin/env bash
# The bank and the port both guess that a sale has aborted. Its root returns with the commit while the port is down, and then loses that commit
# in a cut. No ledger has the sale, so the root must not say that the port has kept it. CONTROL=1 leaves the port up.
source "$(dirname "$0")/sales.inc"

back_up shop backup.tar.gz
slow_down
run call shop/t.sell {} --as bob --id sale --saved
strand
enact expel bank,port shop
until=$((SECONDS + 90))
while run holds port --json && grep -q '"sale"' out; do
  ((SECONDS < until)) || give_up "the sale was not settled"
  rm -rf step
  says propose settle bank,port shop "$serial" abort --guess --out step && run devnet approve step --guess && run enact step
  sleep 1
done
enact ledger bank,port shop
[ -n "${CONTROL:-}" ] || run devnet kill port all
run devnet recover shop
await SPLIT status shop sale --as bob
sleep 5
cut_back shop backup.tar.gz shop.cut
run devnet recover port
await value read port/t/seller --as auditor --json
sleep 2
enact cut bank,port shop.cut && confirm
await committed call shop/t.sell {} --as bob --id later
sleep 3

has_sale shop || has_sale bank || has_sale port && give_up "a ledger has the sale"
says call shop/t.sell {} --as bob --id sale
echo "sending it again exits with $?: $(tail -n 1 out)"
says status shop sale --as bob --json
grep -o '"dropped_by":[^]]*]' out | grep -v port && fault "the port lacks the sale, but the split does not name it: $(head -n 1 out)"
echo "ok: the port is not said to have the sale"
