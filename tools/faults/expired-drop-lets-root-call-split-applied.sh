#!/usr/bin/env bash
# The bank loses a sale in a cut, and both ledgers name it as split. They trade on for longer than the bank's retention. The root is then
# cut from a backup that has the sale but not that news. It must not call the sale applied. CONTROL=1 leaves the retention at an hour.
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
  says call shop/t.sell {} --as bob --patience 60s || sell # An id from before the ledger opened may be too old.
}
cat >t.star <<'END'
def sell(ctx):
    ctx.call("bank/t.note")
def buy(ctx):
    ctx.call("shop/t.note")
def note(ctx):
    ctx.insert("k/" + ctx.id, {})
method(sell, takes = {}, any_member = True)
method(buy, takes = {}, any_member = True)
method(note, takes = {}, called_by = ["shop/t", "bank/t"])
END
up --ledgers shop,bank --members bob --seats 4 --engine "${ENGINE:-simplex}"
for l in shop bank; do run devnet deploy $l t.star; done
[ -n "${CONTROL:-}" ] || enact limits bank --id-retention 10s # in the place of an hour's wait
sell
back_up bank
sell --id sale
back_up shop
lose bank
says status shop sale --as bob
grep -q SPLIT out || give_up "even before its own cut the root says: $(head -n 1 out)"
for ((until = SECONDS + 22; SECONDS < until; )); do run call bank/t.buy {} --as bob --patience 60s && sleep 0.1; done # past the retention
lose shop
says health; cat out
run list bank/t/k/ --as auditor --json
! grep -q '/k/sale"' out || give_up "the bank has kept the sale"
says status shop sale --as bob
said=$(head -n 1 out)
says status shop sale --as bob --json
! grep -q '"applied":true' out || fault "the bank lacks the sale, and has named it as split. The root now says: $said"
echo "ok: the root says: $said"
