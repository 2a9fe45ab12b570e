# A devnet whose shop sells, and has the bank and the port each credit the seller 100. The first argument may name a built calltree.
CALLTREE=${1:+$(realpath "$1")}
source "$(dirname "${BASH_SOURCE[0]}")/cuts.inc"

await() { # TEXT COMMAND...
  local until=$((SECONDS + 60))
  until says "${@:2}"; grep -q "$1" out; do
    ((SECONDS < until)) || give_up "${*:2} said: $(tail -n 3 out)"
    sleep 0.1
  done
}
enact() { rm -rf step && run propose "$@" --out step && run devnet approve step && run enact step; }
# await_hold LEDGER waits until the sale is held there, and sets $serial.
await_hold() {
  await '"sale"' holds "$1" --json
  serial=$(grep '"sale"' out | sed -E 's/.*"serial":"([^"]*)".*/\1/;q')
}
has_sale() { run read "$1/t/sold/sale" --as auditor --json && ! grep -q '"value":null' out; }
# back_up LEDGER FILE
back_up() { run devnet kill "$1" 3 && run validator backup "net/validators/$1-v3" "$2" && run devnet recover "$1"; }
# cut_back LEDGER BACKUP CUT loses the ledger's disks, and starts it again by a cut.
cut_back() {
  run devnet kill "$1" all
  wipe net/validators/"$1"-v{0..3}
  run recover net/validators/"$1"-v{0..3} --from "$2" --cut "$3"
  cp out "$3.log"
  run devnet recover "$1"
  run accept "$3" --none
}
slow_down() {
  run devnet delay 900 ledgers
  sleep 3
  run call shop/t.sell {} --as bob --id warm
}
# strand is for when the shop has just saved a commit, which must reach nobody.
strand() {
  run devnet kill bank all
  run devnet kill port all
  run devnet kill shop all
  run devnet delay 0
  run devnet recover bank
  run devnet recover port
  await_hold port
  await_hold bank
}

cat >t.star <<'END'
def sell(ctx):
    ctx.insert("sold/" + ctx.id, {})
    for part in [ctx.start("bank/t.pay"), ctx.start("port/t.pay")]:
        part.wait()
def pay(ctx):
    ctx.put("sold/" + ctx.id, {})
    ctx.credit("seller", 100)
def fund(ctx):
    ctx.open("seller")
method(sell, takes = {}, any_member = True)
method(fund, takes = {}, any_member = True)
method(pay, takes = {}, called_by = ["shop/t"])
END
up --ledgers shop,bank,port --members bob,eve --seats 4 --scheme ed25519 --engine "${ENGINE:-simplex}"
for l in shop bank port; do run devnet deploy $l t.star && run call $l/t.fund {} --as bob; done
run call shop/t.sell {} --as bob --id first
