#!/usr/bin/env bash
# One root is cut, past the records of a bank that is still in format 5. A healthy ledger in format 6 holds a deal that nobody has
# applied, and in which the bank had no part. Only the bank can say so, and only in format 6. So `health` must advise its switch, and
# that must release the lock. CONTROL=1 switches the bank first, and LATER=1 begins the deal well after the last record that is
# gone. The lock must then go with no further step. STAYS=1 demands that of a bank that stays in format 5.
CALLTREE=${1:+$(realpath "$1")}
source "$(dirname "$0")/cuts.inc"

enact() { rm -rf step && run propose "$@" --out step && run devnet approve step && run enact step; }
deal() { run call shop/t.deal "{\"on\": \"$1\"}" --as bob --patience 30s "${@:2}"; }
cat >t.star <<'END'
def deal(ctx, on):
    ctx.call(on + "/t.note")
def note(ctx):
    ctx.put("cargo", {"deal": ctx.id})
method(deal, takes = {"on": str}, any_member = True)
method(note, takes = {}, any_member = True, called_by = ["shop/t"])
END
up --ledgers shop,bank,title --members bob --seats 4 --format 5 --engine "${ENGINE:-simplex}"
for l in shop bank title; do run devnet deploy $l t.star; done
[ -n "${NO_SWITCH:-}" ] || run devnet switch title
[ -z "${CONTROL:-}" ] || run devnet switch bank
enact limits bank --id-retention 10s
deal bank
sleep 1 # The last block gets its certificate. A bank in format 5 could not accept a cut that keeps it without one.
run devnet kill shop 3
run validator backup net/validators/shop-v3 shop.tar.gz
for ((until = SECONDS + 32; SECONDS < until; )); do deal bank && sleep 0.2; done

[ -z "${LATER:-}" ] || { enact limits bank --id-retention 1h && sleep 25; }
run devnet delay 900 ledgers
sleep 3
deal title --id sale --saved
run devnet isolate shop
run devnet kill title all # with the commit that was on its way
run devnet kill shop all
run devnet delay 0
run devnet heal
run devnet recover title
wipe net/validators/shop-v{0..3}
run recover net/validators/shop-v{0..3} --from shop.tar.gz --cut shop.cut
run devnet recover shop
run accept shop.cut --none
run holds title --json
grep -q '"sale"' out || give_up "title has no hold"
enact cut @all shop.cut && confirm
until says call shop/t.deal '{"on": "bank"}' --as bob; do ((SECONDS < 240)) || give_up "the shop did not open: $(cat out)"; done
says health
grep 'may be split without\|propose reconciled' out || give_up "no period is named: $(cat out)"
[ -n "${NO_SWITCH:-}" ] || enact reconciled shop bank

if [ -z "${CONTROL:-}${LATER:-}${NO_SWITCH:-}${STAYS:-}" ]; then
  until=$((SECONDS + 40))
  until says health; grep -q 'since bank may have committed.*propose format' out; do
    ((SECONDS < until)) || fault "health names no way out: $(tail -n 2 out)"
  done
  run devnet switch bank
fi
until=$((SECONDS + 40))
until says holds title --json && ! grep -q '"sale"' out; do
  ((SECONDS < until)) || { says health; fault "the root is open and reconciled, and the cargo is still locked: $(tail -n 2 out)"; }
  sleep 1
done
echo "ok: the lock is released"
