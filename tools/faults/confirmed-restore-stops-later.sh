#!/usr/bin/env bash
# One validator of the peer alone holds the batch with a saved commit, and is paused while the root is recovered from before it.
# When it wakes, nothing may stop, the sale must be on both ledgers or on neither, and its receipt must say which.
source "$(dirname "$0")/cuts.inc"

cat >shop.star <<'END'
def sell(ctx):
    ctx.insert("k/" + ctx.id, {})
    ctx.call("bank/t.pay")
method(sell, takes = {}, any_member = True)
END
cat >bank.star <<'END'
def pay(ctx):
    ctx.insert("k/" + ctx.id, {})
method(pay, takes = {}, called_by = ["shop/t"])
END
up --ledgers shop,bank --members bob --engine "${ENGINE:-simplex}"
devnet=$! ledgers=(shop bank) shop=(net/validators/shop-v{0..6})
for l in shop bank; do mv $l.star t.star && run devnet deploy $l t.star; done
run call shop/t.sell {} --as bob --id first0-shop-bank
run devnet delay 900 ledgers
sleep 3
run call shop/t.sell {} --as bob --id warm0-shop-bank
"$calltree" call shop/t.sell {} --as bob --id sale0-shop-bank --saved --receipt sale.receipt >sale 2>&1 &
sale=$!
sleep 1
run devnet kill shop 6
wait $sale || give_up "the sale: $(cat sale)"
run devnet split bank
sleep 12
run devnet kill shop all
run devnet delay 0
run validator backup "${shop[6]}" backup.tar.gz
run devnet pause bank 6
for seat in 0 1 2 3 4 5; do run devnet kill bank $seat; done
run devnet heal
start net/validators/bank-v{0..5}
wipe "${shop[@]}"

step recover "${shop[@]}" --from backup.tar.gz --cut shop.cut
run devnet recover shop
step accept shop.cut --none
decree cut shop.cut && confirm
step call shop/t.sell {} --as bob --id after0-shop-bank --patience 40s --timeout 50s
kill -CONT $(grep -la bank-v6 $(printf '/proc/%s/cmdline ' $(cat /proc/$(pgrep -P $devnet)/task/*/children)) | cut -d/ -f3)
sleep 15
step health --as auditor --wait 30s
step call shop/t.sell {} --as bob --id later0-shop-bank
judge
says verify sale.receipt
case $?,$(grep -c sale0 records) in
0,2) echo "ok: the sale stands" ;;
0,* | *,2) fault "verify and the ledgers differ about the sale: $(cat out)" ;;
*) grep -q 'beyond the cut' out || fault "verify says: $(cat out)"
  echo "ok: nothing has stopped, the sale is $( ((splits)) && echo named as split || echo on neither ledger), and verify names the cut" ;;
esac
