#!/usr/bin/env bash
# A sale is applied everywhere. The shop, which is its root, is then cut back to before it, and the bank to when it held it. The port keeps no
# certificate of a finished sale, so the bank must stay in doubt, and its operators must be able to guess the commit without expelling the shop.
# CONTROL=1 has the shop go before it calls the sale finished. The port then shows its certificate, and the sale must commit with no proposal.
source "$(dirname "$0")/sales.inc"

back_up shop shop.tar.gz
slow_down
"$calltree" call shop/t.sell {} --as bob --id sale --saved >sale.out 2>&1 &
seller=$!
await_hold bank
sleep 0.4
run devnet kill bank 3
wait $seller || give_up "$(cat sale.out)"
await '"value":{' read port/t/sold/sale --as auditor --json
if [ -z "${CONTROL:-}" ]; then
  await '"applied":true' status shop sale --as bob --json
  for id in next later last; do run call shop/t.sell {} --as bob --id $id; done
fi
run devnet kill shop all
run devnet delay 0
run validator backup net/validators/bank-v3 bank.tar.gz
cut_back shop shop.tar.gz shop.cut
cut_back bank bank.tar.gz bank.cut
enact cut @all shop.cut bank.cut
confirm

if [ -n "${CONTROL:-}" ]; then
  await '"value":{' read bank/t/sold/sale --as auditor --json
  step health --as auditor --wait 60s
  echo "ok: the bank has committed the sale on the shop's certificate"
  exit
fi
until=$((SECONDS + 60))
until says health bank --as auditor; grep -q 'in doubt, since port may have committed' out; do
  ! has_sale bank || fault "the bank has committed the sale on the port's word"
  ((SECONDS < until)) || fault "health does not name the claim: $("$calltree" health bank --as auditor)"
  sleep 1
done
await_hold bank
says propose settle bank shop "$serial" commit --out guess && fault "the commit is no guess"
grep -q 'nothing that the root has certified' out || fault "propose settle said: $(cat out)"
says propose settle bank shop "$serial" abort --guess --checked --out guess && fault "the bank may abort what the port has applied"
step propose settle bank shop "$serial" commit --guess --out guess
step devnet approve guess --guess
step enact guess
has_sale bank || fault "the guess has not committed the sale"
step health --as auditor --wait 60s
echo "ok: the bank has stayed in doubt until its operators guessed"
