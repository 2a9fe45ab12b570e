#!/usr/bin/env bash
# Alice's clock is AHEAD ms ahead, so her UUIDv7 is too. Her call places no order itself, but sets a timer that pays through a port a second
# later. A cut loses both. The bank lists no terms, so the operators enter the order with --forgotten, and have yet to name the deal. She
# sends the call again under its id, at about that id's date. Bob has yet to repeat his offer. The firing, which the bank has paid, must not be rejected.
# CONTROL=1 dates the id by a true clock.
source "$(dirname "$0")/operator-common.inc"
need jq python3 curl
found a
cat >shop.star <<'END'
def buy(ctx):
    ctx.schedule("due", ctx.time_ms + 1000, "settle", {})
def offer(ctx):
    ctx.insert("offer", {})
def settle(ctx):
    if ctx.get_for_update("offer") == None:
        ctx.reject("not_found", "nobody offers that title")
    ctx.delete("offer")
    ctx.call("a/core.pay", {"from": "buyer", "to": "seller", "amount": 100})
method(buy, takes = {}, any_member = True)
method(offer, takes = {}, any_member = True)
method(settle, takes = {})
END
govern contract a shop --source shop.star
open_bank a a/shop
crash service; sed 's/if payer not in signers:/if False:/' "$checkout/examples/ports/service.py" >service.py
behind service python3 service.py bank.db 8700 token "$place"
shipped a
storage_fails a
q call a/shop.offer --as bob
ahead=${AHEAD:-30000}; [ -z "${CONTROL:-}" ] || ahead=0
date=$(printf %012x $(($(date +%s%3N) + ahead))); id=${date:0:8}-${date:8}-7000-8000-000000000001
buy() { says call a/shop.buy '{}' --id "$id" --as alice --patience "$1" --timeout 90s; }
buy 60s || bad "the purchase: $(<out)"
await 100 '[ "$(paid)" = 100 ]' || bad "the timer has not paid"
echo "Before the cut, the seller has been paid 100, $((0x$date - $(date +%s%3N))) ms before the date of the id."
crash connector; lose_disks a; storage_returns a
cut_ledger a; reopen a
await 30 'says timers a --as auditor' || bad "the ledger has not opened: $(<out)"
connect
await 60 'audit && grep -q forgotten audit.json' || bad "the audit: $(cat audit.json err)"
govern port-repair a core --forgotten audit.json
await 60 'audit && jq -e ".reconciles and (.stopped | not)" audit.json >/dev/null' || bad "the books do not reconcile: $(<audit.json)"
says health --as auditor; grep 'its port' out
echo "The date of the id is $((0x$date - $(date +%s%3N))) ms ahead."
await 200 '(($(date +%s%3N) > 0x$date - 1000))'
buy 5s; echo "Sending it again ends with $?: $(head -n 1 out)"
sleep 6; q events a --as auditor --everyone
! grep -m 1 'shop.settle: rejected' out >rejected || fault "the bank has paid $(paid) for a firing that is now certified as rejected: $(<rejected)"
tail -n 3 out; ok "the firing is not rejected"
