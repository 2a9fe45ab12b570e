#!/usr/bin/env bash
# A root and a participant both lose a sale that was made while the third ledger was in format 5. All three are in format 6 when they
# get level. The split must name both. CONTROL=1 switches the third ledger before the sale.
CALLTREE=${1:+$(realpath "$1")}
source "$(dirname "$0")/cuts.inc"

enact() { rm -rf step && run propose "$@" --out step && run devnet approve step && run enact step; }
cat >t.star <<'END'
def sell(ctx):
    ctx.call("bank/t.note")
    ctx.call("title/t.note")
def note(ctx):
    ctx.insert("k/" + ctx.id, {})
method(sell, takes = {}, any_member = True)
method(note, takes = {}, called_by = ["shop/t"])
END
up --ledgers shop,bank,title --members bob --seats 4 --format 5 --engine "${ENGINE:-simplex}"
for l in shop bank title; do run devnet deploy $l t.star; done
[ -z "${CONTROL:-}" ] || run devnet switch bank
run call shop/t.sell {} --as bob --id first
for l in shop title; do run devnet kill $l 3 && run validator backup net/validators/$l-v3 $l.tar.gz; done
for id in sale later latest; do run call shop/t.sell {} --as bob --id $id; done
[ -n "${CONTROL:-}${NO_SWITCH:-}" ] || run devnet switch bank

for l in shop title; do run devnet kill $l all; done
for l in shop title; do
  wipe net/validators/$l-v{0..3}
  run recover net/validators/$l-v{0..3} --from $l.tar.gz --cut $l.cut
  run devnet recover $l
done
run accept shop.cut title.cut --none
enact cut @all shop.cut title.cut && confirm
step health --wait 60s
sleep 3
run list title/t/k/ --as auditor --json
! grep -q '/k/sale"' out || give_up "title has kept the sale"
says status shop sale --as bob
grep -qi split out || give_up "status said: $(cat out)"
grep -q title out || fault "title lacks the sale, but the root says: $(grep SPLIT out)"
echo "ok: the split names title"
