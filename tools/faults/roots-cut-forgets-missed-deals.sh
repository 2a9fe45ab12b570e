#!/usr/bin/env bash
# The bank is cut past the root's records, so the root calls a sale split. The root is then cut too, from a backup that has the sale
# but not that news. It must not call the sale applied again. CONTROL=1 takes the root's backup after the news.
CALLTREE=${1:+$(realpath "$1")}
source "$(dirname "$0")/cuts.inc"

enact() { rm -rf step && run propose "$@" --out step && run devnet approve step && run enact step; }
back_up() { run devnet kill "$1" all && run validator backup "net/validators/$1-v3" "$1.tar.gz" && run devnet recover "$1"; }
sell() { run call shop/t.sell {} --as bob --patience 60s "$@"; }
lose() {
  run devnet kill "$1" all
  wipe net/validators/"$1"-v{0..3}
  run recover net/validators/"$1"-v{0..3} --from "$1.tar.gz" --cut "$1.cut"
  run devnet recover "$1"
  run accept "$1.cut" --none
  enact cut @all ./*.cut && confirm
  sell
}
cat >t.star <<'END'
def sell(ctx):
    ctx.call("bank/t.note")
def note(ctx):
    ctx.insert("k/" + ctx.id, {})
method(sell, takes = {}, any_member = True)
method(note, takes = {}, called_by = ["shop/t"])
END
up --ledgers shop,bank --members bob --seats 4 --engine "${ENGINE:-simplex}"
for l in shop bank; do run devnet deploy $l t.star; done
enact limits shop --id-retention 10s # in the place of an hour's wait
sell
back_up bank
sell --id sale
for ((until = SECONDS + 22; SECONDS < until; )); do sell && sleep 0.2; done
[ -n "${CONTROL:-}" ] || back_up shop
lose bank
says status shop sale --as bob
grep -q SPLIT out || fault "even before its own cut the root says: $(head -n 1 out)"
[ -z "${CONTROL:-}" ] || back_up shop
lose shop
says health; cat out
run list bank/t/k/ --as auditor --json
! grep -q '/k/sale"' out || give_up "the bank has kept the sale"
says status shop sale --as bob
grep -q SPLIT out || fault "the bank lacks the sale, which the root had called split. It now says: $(head -n 1 out)"
echo "ok: the sale is still split"
