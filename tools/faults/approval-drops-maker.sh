#!/usr/bin/env bash
# A clerk whose key is paired sends a payment, and a supervisor whose key is not approves it from the inbox. The receipt must name both.
# CONTROL=1: the supervisor's key is paired too.
source "$(dirname "$0")/bank.inc"

printf 'def pay(ctx):\n    pass\nmethod(pay, any_member = True)\n' >shop.star
up --ledgers cash --members bank
must "$calltree" devnet deploy cash shop.star
must "$calltree" delegate add alice --as bank --method cash/shop.pay --paired --expires 1h
must "$calltree" delegate add sue --as bank --method cash/shop.pay ${CONTROL:+--paired} --expires 1h
must "$calltree" prepare cash/shop.pay --signers bank --id pay-1 --out pay.call
must "$calltree" send pay.call --as bank/alice
must "$calltree" inbox show pay-1 --as bank/sue
must "$calltree" inbox sign "$(awk '/^Fingerprint/ {print $2}' out)" --as bank/sue --receipt pay.receipt
must "$calltree" verify pay.receipt
grep -q bank/sue out || give_up "the receipt does not name the supervisor: $(cat out)"
grep -q alice out || { echo "FAULT: the receipt names only the supervisor" && exit 1; }
echo "ok: the receipt names both"
