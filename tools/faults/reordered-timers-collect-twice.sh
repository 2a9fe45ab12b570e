#!/usr/bin/env bash
# A cut loses a call and the first of its two timers' firings. The call is made again, and sets them in the other order. Neither may
# fire until the operators have said which has, and each must then have been collected once.
source "$(dirname "$0")/operator-common.inc"
found cash loans
cat >accounts.star <<'END'
def collect(ctx, n):
    ctx.put("sum", (ctx.get_for_update("sum") or 0) + n)
method(collect, takes = {"n": int}, called_by = ["loans/book"])
END
cat >book.star <<'END'
def flip(ctx):
    ctx.put("flip", True)
def lend(ctx):
    all = [("x", 500, 1), ("y", 500 if ctx.get("flip") else 3600000, 10)]
    for name, delay, n in (reversed(all) if ctx.get("flip") else all):
        ctx.schedule(name, ctx.time_ms + delay, "collect", {"n": n})
def collect(ctx, n):
    ctx.call("cash/accounts.collect", {"n": n})
method(flip, any_member = True)
method(lend, takes = {}, any_member = True)
method(collect, takes = {"n": int})
END
govern contract cash accounts --source accounts.star; govern contract loans book --source book.star
shipped loans; storage_fails loans
lend() { q call loans/book.lend '{}' --id loan-1 --as alice --patience 30s; }
sum() { says read cash/accounts/sum --as auditor && grep -oE '^[0-9]+' out | head -n 1; }
lend; await 15 '[ "$(sum)" = 1 ]' || bad "the first timer has not fired"
lose_disks loans; storage_returns loans
cut_ledger loans cash; reopen loans
await 30 'says timers loans --as auditor' || bad "loans has not opened: $(<out)"
q call loans/book.flip --as bob --patience 30s; lend
await 30 'says timers loans --as alice; [ "$(grep -c "may have fired" out)" = 2 ]' || fault "the timers are not in doubt: $(<out)"
govern timers loans --catch-up
govern timers loans --fired book/x --unfired book/y
await 30 'says timers loans --as auditor; grep -q "^0 timers" out' || fault "the timers have not ended: $(<out)"
await 30 '[ "$(sum)" = 11 ]' || fault "$(sum) has been collected, in place of 11"
ok "each was collected once"
