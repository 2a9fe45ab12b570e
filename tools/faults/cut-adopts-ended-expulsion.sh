#!/usr/bin/env bash
# Two ledgers are lost, and the third expels both while they are away. They come back by cuts, one after the other, and accepting
# each cut lets its ledger back. All three must then deal. CONTROL=1 expels nobody.
CALLTREE=${1:+$(realpath "$1")}
source "$(dirname "$0")/cuts.inc"

enact() { rm -rf step && run propose "$@" --out step && run devnet approve step && run enact step; }
bring_back() {
  wipe net/validators/"$1"-v{0..3}
  run recover net/validators/"$1"-v{0..3} --from "$1.tar.gz" --cut "$1.cut"
  run devnet recover "$1"
  run accept "$1.cut" --none --timeout 3s
}
cat >t.star <<'END'
def go(ctx, path):
    ctx.insert("k/" + ctx.id, {})
    if path:
        ctx.call(path[0] + "/t.go", {"path": path[1:]})
method(go, takes = {"path": list}, any_member = True, called_by = ["shop/t", "bank/t", "title/t"])
END
up --ledgers shop,bank,title --members bob --seats 4 --engine "${ENGINE:-simplex}"
for l in shop bank title; do run devnet deploy $l t.star; done
run call shop/t.go '{"path": ["bank", "title"]}' --as bob
for l in shop title; do
  run devnet kill $l all
  run validator backup net/validators/$l-v3 $l.tar.gz
  [ -n "${CONTROL:-}" ] || enact expel bank $l
done

bring_back shop
enact cut bank shop.cut
sleep 3
bring_back title
enact cut @all shop.cut title.cut && confirm

says health --wait 30s
cat out
step call shop/t.go '{"path": ["bank", "title"]}' --as bob --patience 10s
echo "ok: all three deal"
