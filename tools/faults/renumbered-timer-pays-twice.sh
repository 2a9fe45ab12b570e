#!/usr/bin/env bash
# Shows at 8ef39ab1. A call sets a timer whose name has the time of the call in it. The timer pays through a
# port. A cut loses the call and the firing. The operators repair the port with --forgotten, and Alice then makes her lost call again
# under its id, as errors.md says. The bank must not pay again. CONTROL=1 names the timer by the call's argument.
source "$(dirname "$0")/operator-common.inc"
need jq python3 curl
found a
name='str(number)'; [ -z "${CONTROL:-}" ] || name=title
cat >shop.star <<END
def order(ctx, title):
    number = ctx.time_ms
    ctx.schedule("pay/" + $name, ctx.time_ms + 500, "pay", {})
def pay(ctx):
    ctx.call("a/core.pay", {"from": "buyer", "to": "seller", "amount": 100})
method(order, takes = {"title": str}, any_member = True)
method(pay, takes = {})
END
govern contract a shop --source shop.star
open_bank a a/shop
shipped a

storage_fails a
order() { q call a/shop.order '{"title": "cargo"}' --id order-1 --as alice --patience 30s; }
order; await 30 '[ "$(paid)" = 100 ]' || bad "the timer has not paid"
lose_disks a; storage_returns a
cut_ledger a; reopen a
await 30 'says timers a --as auditor' || bad "the ledger has not opened: $(<out)"
await 60 'audit && grep -q forgotten audit.json' || bad "the audit: $(cat audit.json err)"
govern port-repair a core --forgotten audit.json
await 60 'audit && jq -e ".reconciles and (.stopped | not)" audit.json >/dev/null' || bad "the books do not reconcile: $(<audit.json)"
show events a --as alice
order; echo "Making it again: $(head -n 1 out)"
await 60 'says timers a --as auditor; grep -qE "^0 timers|may have fired" out'; sleep 3
show events a --as alice
[ "$(paid)" = 100 ] || fault "the seller was paid $(paid) for one order of 100, which was made under one id"
ok "the order was paid once"
