#!/usr/bin/env bash
# The shop saves a commit, and a partition keeps it from the bank. Both then replace all seven seats. Within 75 s of the healing, and
# with no step by an operator, the bank must have applied the sale and freed its hold. Every leaver must then go by itself.
# CONTROL=1 keeps one founder of the shop.
CALLTREE=${1:+$(realpath "$1")}
source "$(dirname "$0")/cuts.inc"

holds_sale() { run holds bank --json && grep -q '"serial"' out; }
replace() { # LEDGER SEAT...
  for seat in "${@:2}"; do "$calltree" devnet rotate "$1" "$seat" >"$1.log" 2>&1 || return; done
}
leavers() { echo $(($(find net/validators -mindepth 2 -maxdepth 2 -name data | wc -l) - 14)); }

cat >t.star <<'END'
def sell(ctx):
    ctx.insert("sold/" + ctx.id, {})
    ctx.call("bank/t.pay")
def pay(ctx):
    ctx.insert("paid/" + ctx.id, {})
method(sell, takes = {}, any_member = True)
method(pay, takes = {}, called_by = ["shop/t"])
END
up --ledgers shop,bank --members bob --seats 7
for l in shop bank; do run devnet deploy $l t.star; done
run call shop/t.sell {} --as bob --id first
run devnet delay 1500 ledgers
run call shop/t.sell {} --as bob --id sale --saved --deadline 60s
run devnet cut shop bank
sleep 3
run devnet delay 0
holds_sale || give_up "the bank has no hold"

replace shop {0..5} $([ -n "${CONTROL:-}" ] || echo 6) &
shop=$!
replace bank {0..6} || give_up "$(tail -n 1 bank.log)"
wait $shop || give_up "$(tail -n 1 shop.log)"
# Any leaver that is going to exit too soon has time to do so.
for ((until = SECONDS + 60; SECONDS < until && $(leavers) > 0; )); do sleep 1; done
echo "$(leavers) leavers have stayed, $SECONDS s after the start"
holds_sale || give_up "the commit has crossed the partition"

run devnet heal
healed=$SECONDS
while holds_sale; do
  sleep 1
  ((SECONDS < healed + 75)) || fault "the bank still holds for a commit that the shop has saved"
done
freed=$SECONDS
run read bank/t/paid/sale --as auditor --json
grep -q '"value":{' out || fault "the bank has freed its hold without applying the sale"
step call shop/t.sell {} --as bob --id next
# A leaver may need three polls, and after a long stay those are 30 s apart.
while (($(leavers) > 0)); do
  ((SECONDS < freed + 120)) || fault "the two have met, and yet $(leavers) leavers stay"
  sleep 1
done
echo "ok: the bank applied the sale $((freed - healed)) s after the healing, and the leavers have gone"
