#!/usr/bin/env bash
# A purchase sets a timer for each coupon that is still to come. There are two. The first pays on another ledger, and a cut loses the
# purchase and that firing. Alice makes her lost call again under its id, and it now sets only the second. That has never fired, so it must
# pay or be listed as in doubt. CONTROL=1: the contract sets the past coupon too.
source "$(dirname "$0")/operator-common.inc"
found a b
wanted='at > ctx.time_ms'; [ -z "${CONTROL:-}" ] || wanted=True
cat >bond.star <<END
def buy(ctx, dates):
    for n, at in enumerate(dates):
        if $wanted:
            ctx.schedule("coupon/%d" % n, at, "pay", {"n": n})
def pay(ctx, n):
    ctx.call("b/bond.note", {"n": n})
def note(ctx, n):
    ctx.open("paid/%d" % n)
    ctx.credit("paid/%d" % n, 1)
method(buy, takes = {"dates": list}, any_member = True)
method(pay, takes = {"n": int})
method(note, takes = {"n": int}, any_member = True, called_by = ["a/bond"])
END
for l in a b; do govern contract $l bond --source bond.star; done
shipped a; storage_fails a
first=$(($(date +%s) + 4)); second=$((first + 30))
buy() { q call a/bond.buy "{\"dates\": [${first}000, ${second}000]}" --id buy-1 --as alice --patience 30s; }
paid() { says list b/bond/paid/$1 --as auditor && grep -q "paid/$1  *1" out; }
buy; await 20 'paid 0' || bad "the first coupon has not been paid: $(<out)"
lose_disks a; storage_returns a
cut_ledger a b; reopen a
buy; (($(date +%s) < second)) || bad "the recovery took too long"
await 45 'paid 1'; sleep 2
show events a --as alice
paid 0 || fault "the first coupon was paid twice"
paid 1 && ok "each coupon was paid once"
q timers a --as auditor
grep -q 'may have fired' out || fault "the second coupon has never been paid, and is not in doubt: $(<out)"
govern timers a --unfired bond/coupon/1
await 30 'paid 1' && paid 0 || fault "after the verdict, the coupons have not been paid once each: $(<out)"
ok "the second coupon was in doubt, and was paid after the verdict"
