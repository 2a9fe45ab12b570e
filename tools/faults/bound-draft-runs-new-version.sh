#!/usr/bin/env bash
# Two parties sign a draft that binds version 1 of a contract, whose fee is 1. Version 2, whose fee is 50, is enacted while the tree
# is away on another ledger. The tree comes back to the same contract, and pays 50, and its receipt says that version 1 ran.
# CONTROL=1: version 2 is enacted after the deal.
source "$(dirname "$0")/bank.inc"

shop() {
  cat >shop.star <<END
def start(ctx):
    ctx.open("fees")
def ping(ctx):
    ctx.call("b/leg.go", {})
def sell(ctx):
    ctx.insert("sale/" + ctx.id, {})
    ctx.call("b/leg.go", {})
    return ctx.call("a/shop.charge", {})
def charge(ctx):
    ctx.credit("fees", $1)
    return {"fee": $1}
method(start, any_member = True)
method(ping, any_member = True)
method(sell, any_member = True)
method(charge, called_by = ["a/shop"])
END
}
printf 'def go(ctx):\n    pass\nmethod(go, called_by = ["a/shop"])\n' >leg.star
up --ledgers a,b --members x,y --seats 4 --scheme ed25519
shop 1
must "$calltree" devnet deploy a shop.star
must "$calltree" devnet deploy b leg.star
must "$calltree" call a/shop.start --as x
must "$calltree" prepare a/shop.sell --signers x,y --id SALE --contract-version 1 --deadline 60s --out sale.call
must "$calltree" sign sale.call --as x,y
shop 50
must "$calltree" propose contract a shop --source shop.star --out proposal
must "$calltree" devnet approve proposal
# The delay grows by steps, or the root would take b for missing.
for ms in 0 200 400 800; do
  must "$calltree" devnet delay $ms ledgers
  must "$calltree" call a/shop.ping --as x --patience 60s --timeout 90s
done

"$calltree" submit sale.call --as x --receipt receipt >sale 2>&1 &
if [[ -n ${CONTROL:-} ]]; then
  wait $!
else
  until "$calltree" holds a --json | grep -q SALE; do
    kill -0 $! 2>/dev/null || give_up "the sale was never seen to hold anything"
    sleep 0.05
  done
fi
must "$calltree" enact proposal
wait $!
cat sale
"$calltree" verify receipt --draft sale.call; verified=$?
must "$calltree" read a/shop/fees
[[ $(cat out) != 50 ]] || fault "a draft that binds version 1 has paid the fee of version 2, and verify exits with $verified"
echo "ok: the fee was $(cat out)"
