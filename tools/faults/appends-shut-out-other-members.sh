#!/usr/bin/env bash
# Alice's deals from a each append to 100 logs on b, and are still undecided. Bob's one deal from a then changes one record on b.
# The cap on a root's locks keeps a reserve for members who hold little, so bob's deal must not be refused.
# CONTROL=1: alice locks as many records instead. FORMAT=7 founds the ledgers in that format.
source "$(dirname "$0")/outside-common.inc"
up --ledgers b --direct=false ${FORMAT:+--format $FORMAT}
cat >book.star <<'END'
def start(ctx, first):
    for n in range(first, first + 100):
        ctx.put("account/%d" % n, {})
def post(ctx, first, locks):
    for n in range(first, first + 100):
        if locks:
            ctx.put("account/%d" % n, {"by": ctx.id})
        else:
            ctx.append("statement/%d" % n, 1)
def idle(ctx):
    pass
def payroll(ctx, first, locks):
    ctx.call("b/book.post", {"first": first, "locks": locks})
    for _ in range(12):
        ctx.call("b/book.idle", {})
def change(ctx):
    ctx.put("account/9000", {"by": ctx.id})
def one(ctx):
    ctx.call("b/book.change", {})
method(start, takes = {"first": int}, any_member = True)
method(payroll, takes = {"first": int, "locks": bool}, any_member = True)
method(one, any_member = True)
method(post, takes = {"first": int, "locks": bool}, called_by = ["a/book"])
method(idle, called_by = ["a/book"])
method(change, called_by = ["a/book"])
END
for ledger in a b; do q devnet deploy $ledger book.star; done
for first in $(seq 0 100 1800) 9000; do q call b/book.start "{\"first\": $first}" --as bank; done
q devnet delay 500 ledgers
q call a/book.one --as bob
locks=false; [ -z "$CONTROL" ] || locks=true
for first in $(seq 0 100 1800); do
  behind alice.log "$C" call a/book.payroll "{\"first\": $first, \"locks\": $locks}" --as alice --deadline 40s --timeout 60s
done
sleep 6
[ ! -s alice.log ] || bad "a deal of alice's has ended: $(head -n 3 alice.log)"
"$C" call a/book.one --as bob --patience 3s >out 2>&1 || fault "bob's deal, which needs one lock, got: $(<out)"
echo "ok: $(head -n 1 out)"
