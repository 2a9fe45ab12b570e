#!/usr/bin/env bash
# A pool has 10. A deal starts a loan, which counts itself, looks up a rate on another ledger, borrows 10 and repays it. The deal then
# calls a second branch, which counts itself too, and after that pays out 10. In the order of the starts the loan ends before the second
# branch, and so before the payment. CONTROL=1: the second branch makes the payment itself.
source "$(dirname "$0")/bank.inc"

cat >t.star <<'END'
def start(ctx):
    ctx.open("pool")
    ctx.credit("pool", 10)
    ctx.open("count")
def deal(ctx, inside):
    ctx.start("b/t.loan")
    ctx.call("b/t.second", {"pays": inside})
    if not inside:
        ctx.debit("pool", 10)
def loan(ctx):
    ctx.credit("count", 1)
    ctx.call("a/t.rate")
    ctx.debit("pool", 10)
    ctx.credit("pool", 10)
def second(ctx, pays):
    ctx.credit("count", 1)
    if pays:
        ctx.debit("pool", 10)
def rate(ctx):
    pass
method(start, any_member = True)
method(deal, takes = {"inside": bool}, any_member = True)
method(loan, called_by = ["b/t"])
method(second, takes = {"pays": bool}, called_by = ["b/t"])
method(rate, called_by = ["b/t"])
END
up --ledgers a,b --members x --seats 4 --scheme ed25519
for ledger in a b; do must "$calltree" devnet deploy $ledger t.star; done
must "$calltree" call b/t.start --as x
inside=false
[[ -z ${CONTROL:-} ]] || inside=true
"$calltree" call b/t.deal '{"inside":'$inside'}' --as x >deal 2>&1
case $? in
  0) echo "ok: the deal committed" ;;
  3) fault "a deal that fits in the order of its starts is rejected for good: $(tail -n 1 deal)" ;;
  *) give_up "$(tail -n 3 deal)" ;;
esac
