#!/usr/bin/env bash
# A participant guesses an abort, and the root certifies that it will never apply the sale. A cut of the participant then loses the
# guess. What the root says and what the participant has must still agree. CONTROL=1 takes the backup after the guess.
CALLTREE=${1:+$(realpath "$1")}
source "$(dirname "$0")/cuts.inc"

await() { # TEXT COMMAND...
  local until=$((SECONDS + 60))
  until says "${@:2}"; grep -q "$1" out; do
    ((SECONDS < until)) || give_up "${*:2} said: $(tail -n 3 out)"
    sleep 0.5
  done
}
enact() { rm -rf step && run propose "$@" --out step && run devnet approve step && run enact step; }
cat >shop.star <<'END'
def sell(ctx):
    ctx.insert("sold/" + ctx.id, {})
    ctx.call("bank/cash.pay")
method(sell, takes = {}, any_member = True)
END
cat >cash.star <<'END'
def fund(ctx):
    ctx.open("seller")
def pay(ctx):
    ctx.credit("seller", 100)
method(fund, takes = {}, any_member = True)
method(pay, takes = {}, called_by = ["shop/shop"])
END
up --ledgers shop,bank --members bob --seats 4 --engine "${ENGINE:-simplex}"
bank=(net/validators/bank-v{0..3})
run devnet deploy shop shop.star
run devnet deploy bank cash.star
run call bank/cash.fund {} --as bob
run call shop/shop.sell {} --as bob --id first

back_up() {
  run devnet kill bank 3
  run validator backup "${bank[3]}" backup.tar.gz
  run devnet recover bank
}
# strand commits the sale on the root, and cuts that off before the bank has heard.
strand() {
  run devnet delay 900 ledgers
  sleep 3
  run call shop/shop.sell {} --as bob --id warm
  run call shop/shop.sell {} --as bob --id sale --saved --receipt sale.receipt
  run devnet isolate shop
  run devnet kill bank all # with what was on its way
  run devnet delay 0
  run devnet recover bank
  await '"sale"' holds bank --json
  serial=$(sed -E 's/.*"serial":"([^"]*)".*/\1/;q' out)
}

strand
[ -n "${CONTROL:-}" ] || { sleep 1 && back_up; }
run devnet kill shop all
enact expel bank shop
until rm -rf step; says propose settle bank shop "$serial" abort --guess --out step; do # until the lease has lapsed
  ((SECONDS < 120)) || give_up "$(cat out)"
  sleep 1
done
run devnet approve step --guess
run enact step
run devnet heal
run devnet recover shop
enact ledger bank shop
await dropped_by status shop sale --as bob --json
[ -z "${CONTROL:-}" ] || { sleep 1 && back_up; }
run devnet kill bank all
wipe "${bank[@]}"
run recover "${bank[@]}" --from backup.tar.gz --cut bank.cut
run devnet recover bank
run accept bank.cut --none
enact cut shop bank.cut && confirm
await committed call shop/shop.sell {} --as bob --id later
sleep 5

run read bank/cash/seller --as auditor --json
paid=$(grep -o '"value":[0-9]*' out | cut -d: -f2)
says status shop sale --as bob
case $?:$paid in
8:300 | 0:400) echo "ok: the root and the bank agree" ;;
8:400) fault "the bank has paid for all four sales, but the root says: $(grep -i split out)" ;;
*) give_up "the seller has $paid, and status said: $(cat out)" ;;
esac
