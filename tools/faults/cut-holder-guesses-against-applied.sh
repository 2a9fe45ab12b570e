#!/usr/bin/env bash
# A sale is applied everywhere. Its root then goes for good, and the bank is cut back to when it held the sale. The port has applied it, so
# the bank must be able to settle it as a commit, and must not guess an abort. CONTROL=1 has the root go before it calls the sale finished.
# The port keeps no voucher of a finished sale, so the commit rests on its word, and takes --guess. That is given only once
# the command has refused for that reason, and never with CONTROL=1.
source "$(dirname "$0")/sales.inc"

slow_down
"$calltree" call shop/t.sell {} --as bob --id sale --saved >sale.out 2>&1 &
seller=$!
await_hold bank
sleep 0.4
run devnet kill bank 3
wait $seller || give_up "$(cat sale.out)"
await '"value":{' read port/t/sold/sale --as auditor --json
await '"value":{' read bank/t/sold/sale --as auditor --json
if [ -z "${CONTROL:-}" ]; then
  await '"applied":true' status shop sale --as bob --json
  run call shop/t.sell {} --as bob --id next
fi
run devnet kill shop all
run devnet delay 0
run validator backup net/validators/bank-v3 backup.tar.gz
cut_back bank backup.tar.gz bank.cut
enact cut port bank.cut
enact expel bank,port shop && confirm
await committed call bank/t.fund {} --as bob
await_hold bank

until=$((SECONDS + 60)) guess=
until rm -rf step; says propose settle bank shop "$serial" commit $guess --out step; do
  cp out refusal
  [ -n "${CONTROL:-}" ] || ! grep -q 'nothing that the root has certified.*expel port' refusal || guess=--guess
  rm -rf step
  says propose settle bank shop "$serial" abort --guess --out step && break
  ((SECONDS < until)) || fault "the sale cannot be settled either way: $(cat refusal out)"
  sleep 1
done
cat refusal out 2>/dev/null
run devnet approve step --guess
run enact step
has_sale port || give_up "the port lacks the sale"
has_sale bank || fault "the bank could not settle the sale as a commit, and has guessed an abort, though the port has applied it"
echo "ok: the bank has settled the sale as the port has it"
