#!/usr/bin/env bash
# The shop's cut loses the commit of a sale, of which bob has a receipt. Both holders accept the cut, and abort the sale on the shop's word.
# The shop then goes for good, and the port is cut back to when it held the sale. It must not commit it on that receipt.
# CONTROL=1 gives no receipt.
source "$(dirname "$0")/sales.inc"
holds() { run holds "$1" --json && grep -q '"sale"' out; }

back_up shop shop.tar.gz
slow_down
run devnet delay 1500 ledgers
run call shop/t.sell {} --as bob --id warmer
run call shop/t.sell {} --as bob --id sale --saved --receipt sale.json
run devnet isolate shop
strand
run devnet heal
back_up port port.tar.gz
mkdir net0; (cd net; tar c --exclude=validators --exclude="*.sock" .) | tar x -C net0
cut_back shop shop.tar.gz shop.cut
enact cut bank,port shop.cut && confirm
until=$((SECONDS + 60))
while holds bank || holds port; do
  ((SECONDS < until)) || give_up "the sale is still held"
  sleep 1
done
run devnet kill shop all
cut_back port port.tar.gz port.cut
enact cut bank port.cut
enact expel bank,port shop && confirm
await committed call port/t.fund {} --as bob
await_hold port
rm -rf step
run devnet kill bank all; export XDG_CACHE_HOME=$PWD/c2 XDG_CONFIG_HOME=$PWD/g2; says accept port.cut -n net0 --none; cat out
if says propose settle port shop "$serial" commit -n net0 $([ -n "${CONTROL:-}" ] || echo --receipt sale.json) --out step; then
  run devnet approve step && says enact step -n net0
fi
cat out
run devnet recover bank; has_sale bank && give_up "the bank has the sale"
has_sale port && fault "the port has committed the sale with no guess, and the bank has aborted it on the shop's word"
echo "ok: neither has the sale"
