#!/usr/bin/env bash
# Every ledger is in format 5, and has long expelled founder x, which is gone. A root loses its disks with a deal in flight, and is cut.
# The holder's lock must go, at the latest when the holder switches. CONTROL=1: x is not gone.
# ADVICE=1 keeps x, and demands instead that the lock goes without a switch, or that `health` names the switch as the way out.
CALLTREE=${1:+$(realpath "$1")}
source "$(dirname "$0")/cuts.inc"

enact() { rm -rf step && run propose "$@" --out step && run devnet approve step && run enact step; }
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
up --ledgers shop,bank,title,x --members bob --seats 4 --format 5
for l in shop bank title; do run devnet deploy $l t.star; done
[ -n "${CONTROL:-}${ADVICE:-}" ] || { enact expel shop,bank,title x && run devnet kill x all; }
deal bank
sleep 1 # The last block gets its certificate. A peer in format 5 could not accept a cut that keeps it without one.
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
run devnet recover shop
run accept shop.cut --none
run holds title --json
grep -q '"sale"' out || give_up "title has no hold"
enact cut @all shop.cut && confirm
until says call shop/t.deal '{"on": "bank"}' --as bob; do ((SECONDS < 240)) || give_up "the shop did not open: $(cat out)"; done

released_within 35 && { echo "ok: the lock is released with no further step"; exit 0; }
if [ -n "${ADVICE:-}" ]; then
  says health
  sed -n '/not healthy/,$p' out | grep -q 'propose format' || fault "the root is open, and health names no way out: $(tail -n 2 out)"
  echo "ok: health advises the switch"
  exit 0
fi
run devnet switch title
released_within 30 || { says health; fault "the root is open, the holder has switched, and the cargo is still locked: $(tail -n 1 out)"; }
echo "ok: the switch has released the lock"
