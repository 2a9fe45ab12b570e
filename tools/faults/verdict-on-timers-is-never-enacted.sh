#!/usr/bin/env bash
# A purchase sets a timer for each of three coupons that is still to come. The first pays on another ledger, and a cut loses the purchase and
# that firing. Made again, it sets two, which are then in doubt. The operators follow timers.md, and say `--unfired`. Both must then pay.
# CONTROL=1: the contract sets the past coupon too, so nothing is in doubt. Run it from the root of a checkout.
source tools/faults/operator-common.inc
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
first=$(($(date +%s) + 4)); second=$((first + 25))
buy() { q call a/bond.buy "{\"dates\": [${first}000, ${second}000, ${second}000]}" --id buy-1 --as alice --patience 30s; }
paid() { says list b/bond/paid/$1 --as auditor && grep -q "paid/$1  *1" out; }
buy; await 20 'paid 0' || bad "the first coupon has not been paid: $(<out)"
lose_disks a; storage_returns a
cut_ledger a b; reopen a
buy; (($(date +%s) < second)) || bad "the recovery took too long"
if [ -z "${CONTROL:-}" ]; then
  await 45 'says timers a --as auditor; grep -q -- --unfired out || grep -q timer_in_doubt <("$C" timers a --as auditor --json)' || bad "no doubt: $(<out)"
  show propose timers a --unfired 'bond/coupon/*' --as auditor --out verdict || fault "the verdict cannot be drafted: $(<out)"
  for v in $(folders a); do q approve verdict --validator $v; done
  says enact verdict || fault "the verdict on two timers in doubt cannot be enacted: $(<out)"
fi
await 45 'paid 0 && paid 1 && paid 2' || fault "not every coupon has been paid once"
ok "each coupon was paid once"
