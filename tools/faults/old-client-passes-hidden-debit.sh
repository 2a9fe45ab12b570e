#!/usr/bin/env bash
# The command of 397c831, which EARLIER names, must not say that a dry run would commit if its debit, or its huge credit, was not judged.
# Its other dry runs, and its batches, must still work.
source "$(dirname "$0")/bank.inc"
[[ -x ${EARLIER:-} ]] || give_up "EARLIER must name the calltree of 397c831"

up --ledgers a --members x,y --format 4
must "$calltree" devnet switch a
cat >desk.star <<'END'
def fund(ctx):
    ctx.open("y")
    ctx.credit("y", 10)
def draw(ctx, amount):
    ctx.debit("y", amount)
def give(ctx, amount):
    ctx.credit("y", amount)
def may_read(member, key):
    return member == key
method(fund, any_member = True)
method(draw, takes = {"amount": int}, any_member = True)
method(give, takes = {"amount": int}, any_member = True)
END
must "$calltree" devnet deploy a desk.star
must "$calltree" call a/desk.fund --as x
must "$calltree" call a/desk.draw '{"amount":11}' --as x --dry-run
grep -q "Not judged" out || fault "today's command said: $(cat out)"
"$EARLIER" call a/desk.draw '{"amount":11}' --as x --dry-run >out 2>&1
cat out
grep -q "refused: .*not_judged" out || fault "the earlier command did not say that the debit was not judged"
"$EARLIER" call a/desk.draw '{"amount":10}' --as y --dry-run >out || fault "a dry run that was judged has failed"
"$EARLIER" call a/desk.give '{"amount":9223372036854775800}' --as x --dry-run >out 2>&1
grep -q "refused: .*not_judged" out || fault "of a credit that would overflow, the earlier command said: $(cat out)"
"$EARLIER" call a/desk.give '{"amount":5}' --as x --dry-run >out || fault "the dry run of an ordinary credit has failed"
printf 'id,amount\nINV-1,1\n' >draws.csv
"$EARLIER" batch draws.csv --method a/desk.draw --as x >out || fault "a batch with a hidden debit was not sent"
