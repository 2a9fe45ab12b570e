#!/usr/bin/env bash
# A root loses a sale that the bank has applied. The bank is away, so everyone expels it. Before the root has opened it takes a second
# cut. It must still know that it has not heard the bank, and run no id that may have committed there. CONTROL=1 has no second cut.
CALLTREE=${1:+$(realpath "$1")}
source "$(dirname "$0")/cuts.inc"

enact() { rm -rf step && run propose "$@" --out step && run devnet approve step && run enact step; }
shop=(net/validators/shop-v{0..3})
back_up() { run devnet kill shop all && run validator backup "${shop[3]}" "$1.tar.gz"; }
cut_from() {
  wipe "${shop[@]}"
  run recover "${shop[@]}" --from "$1.tar.gz" --cut "$1.cut"
  run devnet recover shop
  run accept "$1.cut" --none --timeout 3s
  file=$1.cut
}
cat >t.star <<'END'
def go(ctx, path):
    ctx.insert("k/" + ctx.id, {})
    if path:
        ctx.call(path[0] + "/t.go", {"path": path[1:]})
method(go, takes = {"path": list}, any_member = True, called_by = ["shop/t"])
END
up --ledgers shop,bank,title --members bob --seats 4 --engine "${ENGINE:-simplex}"
for l in shop bank title; do run devnet deploy $l t.star; done
run call shop/t.go '{"path": ["bank"]}' --as bob
back_up first
run devnet recover shop
run call shop/t.go '{"path": ["bank"]}' --as bob --id sale
run devnet kill shop all
run devnet kill bank all

cut_from first
enact expel title bank
enact expel shop bank
[ -n "${CONTROL:-}" ] || { sleep 2 && back_up second && cut_from second; }
enact cut title "$file"
confirm
until says call shop/t.go '{"path": ["title"]}' --as bob; do ((SECONDS < 200)) || give_up "the shop did not open: $(cat out)"; done

says health shop; cat out
says status shop sale --as bob; cat out
says call shop/t.go '{"path": ["title"]}' --as bob --id sale && fault "the id has committed twice: with the bank, and now with title"
grep -q 'too.old' out || give_up "the call said: $(cat out)"
echo "ok: the id is too old"
