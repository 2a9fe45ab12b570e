#!/usr/bin/env bash
# Every ledger is in format 5, on the binary of e06120f6 ($2), and has long expelled founder x, which is gone. A root loses its disks with
# a deal in flight, and is cut by this release. The others must switch to accept that, and the holder's lock must then go.
# CONTROL=1: x is not gone.
source "$(dirname "$0")/unfit.inc"

deal() { run call shop/t.deal "{\"on\": \"$1\"}" --as bob --patience 30s "${@:2}"; }
released_within() {
  local until=$((SECONDS + $1))
  until says holds title --json && ! grep -q '"sale"' out; do
    ((SECONDS < until)) || return 1
    sleep 1
  done
}
cat >t.star <<'END'
def deal(ctx, on):
    ctx.call(on + "/t.note")
def note(ctx):
    ctx.put("cargo", {"deal": ctx.id})
method(deal, takes = {"on": str}, any_member = True)
method(note, takes = {}, any_member = True, called_by = ["shop/t"])
END
up --ledgers shop,bank,title,x --members bob --seats 4 --from "$old" --format 5
by_old deploy shop bank title
[ -n "${CONTROL:-}" ] || { by_old enact expel shop,bank,title x && run devnet kill x all; }
deal bank
sleep 1 # The last block gets its certificate.
run devnet kill shop 3
run validator backup net/validators/shop-v3 shop.tar.gz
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
accept_after_switch "bank title ${CONTROL:+x}" shop.cut
until says call shop/t.deal '{"on": "bank"}' --as bob; do ((SECONDS < 240)) || give_up "the shop did not open: $(cat out)"; done

released_within 45 || { says health; fault "the root is open, the holder has switched, and the cargo is still locked: $(tail -n 1 out)"; }
echo "ok: the lock is released"
