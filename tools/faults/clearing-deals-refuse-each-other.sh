#!/bin/bash
# Each deal pays 100 into an empty clearing account, makes a call to another ledger, and then starts two branches that pay 60 and 40 out of it. Every debit is covered by
# the deal's own credit, however other trees end, and one such deal commits at once. When a batch of 200 is sent, they wait for each
# other, and nearly all are refused until their patience ends. There is no fault. CONTROL=1: they are sent one at a time.
source "$(dirname "$0")/bank.inc"
cat >t.star <<'S'
def deal(ctx):
    ctx.debit("buyer", 100)
    ctx.credit("clearing", 100)
    ctx.call("b/t.receive", {"amount": 0})
    for leg in [ctx.start("a/t.pay_out", {"amount": 60}), ctx.start("a/t.pay_out", {"amount": 40})]:
        leg.wait()
def pay_out(ctx, amount):
    ctx.debit("clearing", amount)
    ctx.call("b/t.receive", {"amount": amount})
def receive(ctx, amount):
    ctx.credit("seller", amount)
def fund(ctx):
    for key in ["buyer", "clearing", "seller"]:
        ctx.open(key)
    ctx.credit("buyer", 1000000)
method(deal, any_member = True)
method(fund, any_member = True)
method(pay_out, takes = {"amount": int}, called_by = ["a/t"])
method(receive, takes = {"amount": int}, called_by = ["a/t"])
S
up --ledgers a,b --members bob
for l in a b; do must "$calltree" devnet deploy $l t.star; must "$calltree" call $l/t.fund --as bob; done
must "$calltree" call a/t.deal --as bob
for n in $(seq 200); do echo "{\"id\":\"d$n\",\"args\":{}}"; done >deals.jsonl
began=$SECONDS
"$calltree" batch $(named deals.jsonl a/bob) --method a/t.deal ${CONTROL:+--parallel 1} --json >outcomes 2>out
[ "$(wc -l <outcomes)" = 200 ] || give_up "$(tail -2 out)"
committed=$(grep -c '"outcome":"committed"' outcomes) refused=$(grep -c '"outcome":"refused"' outcomes)
grep -m1 '"outcome":"refused"' outcomes | cut -c1-400
[ "$refused" = 0 ] || fault "of 200 deals that each cover their own debits, $committed committed and $refused were refused, in $((SECONDS - began)) s with no fault"
[ "$committed" = 200 ] || give_up "$(tail -2 out)"
echo "ok: all 200 committed in $((SECONDS - began)) s"
