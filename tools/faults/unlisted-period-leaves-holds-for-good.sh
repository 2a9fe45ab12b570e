#!/usr/bin/env bash
# One root is cut past the records of a bank in format 5, on the binary of e06120f6 ($2). A third ledger holds a deal that nobody has
# applied, and in which the bank had no part. Both must switch to accept the cut, and the lock must then go.
# LATER=1 begins the deal well after the last record that is gone. STAYS=1 ends once the bank has been told to switch.
source "$(dirname "$0")/unfit.inc"

deal() { run call shop/t.deal "{\"on\": \"$1\"}" --as bob --patience 30s "${@:2}"; }
cat >t.star <<'END'
def deal(ctx, on):
    ctx.call(on + "/t.note")
def note(ctx):
    ctx.put("cargo", {"deal": ctx.id})
method(deal, takes = {"on": str}, any_member = True)
method(note, takes = {}, any_member = True, called_by = ["shop/t"])
END
up --ledgers shop,bank,title --members bob --seats 4 --from "$old" --format 5 --engine "${ENGINE:-simplex}"
by_old deploy shop bank title
by_old enact limits bank --id-retention 10s
deal bank
sleep 1 # The last block gets its certificate.
run devnet kill shop 3
run validator backup net/validators/shop-v3 shop.tar.gz
for ((until = SECONDS + 32; SECONDS < until; )); do deal bank && sleep 0.2; done

[ -z "${LATER:-}" ] || { by_old enact limits bank --id-retention 1h && sleep 25; }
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
upgrade shop
run accept shop.cut --none
run holds title --json
grep -q '"sale"' out || give_up "title has no hold"
if [ -n "${STAYS:-}" ]; then
  upgrade bank
  told_to_switch propose cut @all shop.cut --out early
  told_to_switch call bank/t.note {} --as bob --timeout 3s
  echo "ok: the bank cannot stay in format 5"
  exit 0
fi
accept_after_switch "bank title" shop.cut
until says call shop/t.deal '{"on": "bank"}' --as bob; do ((SECONDS < 240)) || give_up "the shop did not open: $(cat out)"; done
says health
grep 'may be split without\|propose reconciled' out || give_up "no period is named: $(cat out)"
enact reconciled shop bank

until=$((SECONDS + 40))
until says holds title --json && ! grep -q '"sale"' out; do
  ((SECONDS < until)) || { says health; fault "the root is open and reconciled, and the cargo is still locked: $(tail -n 2 out)"; }
  sleep 1
done
echo "ok: the lock is released"
