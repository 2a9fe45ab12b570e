#!/usr/bin/env bash
# A root and a participant both lose a sale that was made in format 5, on the binary of e06120f6 ($2). The third ledger must switch
# to accept their cuts, and the split must then name both.
source "$(dirname "$0")/unfit.inc"

cat >t.star <<'END'
def sell(ctx):
    ctx.call("bank/t.note")
    ctx.call("title/t.note")
def note(ctx):
    ctx.insert("k/" + ctx.id, {})
method(sell, takes = {}, any_member = True)
method(note, takes = {}, called_by = ["shop/t"])
END
up --ledgers shop,bank,title --members bob --seats 4 --from "$old" --format 5 --engine "${ENGINE:-simplex}"
by_old deploy shop bank title
run call shop/t.sell {} --as bob --id first
for l in shop title; do run devnet kill $l 3 && run validator backup net/validators/$l-v3 $l.tar.gz; done
for id in sale later latest; do run call shop/t.sell {} --as bob --id $id; done

for l in shop title; do run devnet kill $l all; done
for l in shop title; do
  wipe net/validators/$l-v{0..3}
  run recover net/validators/$l-v{0..3} --from $l.tar.gz --cut $l.cut
  upgrade $l
done
run accept shop.cut title.cut --none
accept_after_switch bank shop.cut title.cut
step health --wait 60s
sleep 3
run list title/t/k/ --as auditor --json
! grep -q '/k/sale"' out || give_up "title has kept the sale"
says status shop sale --as bob
grep -qi split out || give_up "status said: $(cat out)"
grep -q title out || fault "title lacks the sale, but the root says: $(grep SPLIT out)"
echo "ok: the split names title"
