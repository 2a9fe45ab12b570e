#!/usr/bin/env bash
# A pool has 10. A deal starts three branches, and the first two each count themselves in another balance and look up a rate on another ledger.
# Then the first pays out 30, the second pays a fee of 10 and then brings in 50, and the third brings in 20.
# That fits in the order of their starts, and commits even without the third. So it must commit with the third too.
# CONTROL=1: nobody looks up the rate.
source "$(dirname "$0")/bank.inc"

cat >t.star <<'END'
def start(ctx, pool):
    ctx.open(pool)
    ctx.credit(pool, 10)
    ctx.open("lookups")
def deal(ctx, pool, branches, rate):
    for name in branches:
        ctx.start("b/t.branch", {"pool": pool, "name": name, "rate": rate})
def branch(ctx, pool, name, rate):
    if name != "top_up":
        ctx.credit("lookups", 1)
        if rate:
            ctx.call("a/t.rate")
    if name == "pay_out":
        ctx.debit(pool, 30)
    elif name == "sell":
        ctx.debit(pool, 10)
        ctx.credit(pool, 50)
    else:
        ctx.credit(pool, 20)
def rate(ctx):
    pass
method(start, takes = {"pool": str}, any_member = True)
method(deal, takes = {"pool": str, "branches": list, "rate": bool}, any_member = True)
method(branch, takes = {"pool": str, "name": str, "rate": bool}, called_by = ["a/t"])
method(rate, called_by = ["b/t"])
END
up --ledgers a,b --members x --seats 4 --scheme ed25519
for ledger in a b; do must "$calltree" devnet deploy $ledger t.star; done
for pool in p q; do must "$calltree" call b/t.start "{\"pool\":\"$pool\"}" --as x; done
rate=true
[[ -z ${CONTROL:-} ]] || rate=false
must "$calltree" call a/t.deal '{"pool":"p","branches":["pay_out","sell"],"rate":'$rate'}' --as x
"$calltree" call a/t.deal '{"pool":"q","branches":["pay_out","sell","top_up"],"rate":'$rate'}' --as x >deal 2>&1
case $? in
  0) echo "ok: the deal committed" ;;
  3) fault "a deal that fits in the order of its starts is rejected for good once a last branch adds money: $(tail -n 1 deal)" ;;
  *) give_up "$(tail -n 3 deal)" ;;
esac
