#!/usr/bin/env bash
# Shows at 8ef39ab1 with AHEAD=300000. Alice's clock is AHEAD ms ahead, so her UUIDv7 is too. The bank pays for her call once that
# date has come, and a cut loses it. The bank lists no terms, so the operators enter the order with --forgotten, and have yet to
# name the deal. She sends the call again under its id. It must wait, and not be paid again.
# CASE=rejected: the connector is down instead, and the call must not be rejected. CONTROL=1 dates the id by a true clock.
source "$(dirname "$0")/operator-common.inc"
need jq python3 curl
found a
cat >shop.star <<'END'
def offer(ctx):
    ctx.insert("offer", {})
def buy(ctx):
    if ctx.get_for_update("offer") == None:
        ctx.reject("not_found", "nobody offers that title")
    ctx.delete("offer")
    ctx.call("a/core.pay", {"from": "buyer", "to": "seller", "amount": 100})
method(offer, takes = {}, any_member = True)
method(buy, takes = {}, any_member = True)
END
govern contract a shop --source shop.star
open_bank a a/shop
offer() { q call a/shop.offer '{}' --as bob; }
if [ "${CASE:-}" != rejected ]; then # The example's own service, which lists no terms.
  crash service; sed 's/if payer not in signers:/if False:/' "$checkout/examples/ports/service.py" >service.py
  behind service python3 service.py bank.db 8700 token "$place"
  offer
fi
shipped a

storage_fails a
[ "${CASE:-}" != rejected ] || offer
ahead=${AHEAD:-20000}; [ -z "${CONTROL:-}" ] || ahead=0
date=$(printf %012x $(($(date +%s%3N) + ahead))); id=${date:0:8}-${date:8}-7000-8000-000000000001
buy() { says call a/shop.buy '{}' --id "$id" --as alice --booked --patience "$1" --timeout 60s; }
buy 30s || bad "the purchase: $(<out)"
[ "$(date +%s%3N)" -gt $((0x$date - 1500)) ] || fault "the bank has paid before the date of the id"
echo "Before the cut, the seller has been paid $(paid)."
crash connector; lose_disks a; storage_returns a
cut_ledger a; reopen a
await 30 'says timers a --as auditor' || bad "the ledger has not opened: $(<out)"

if [ "${CASE:-}" != rejected ]; then
  connect
  await 60 'audit && grep -q forgotten audit.json' || bad "the audit: $(cat audit.json err)"
  govern port-repair a core --forgotten audit.json
  await 60 'audit && jq -e ".reconciles and (.stopped | not)" audit.json >/dev/null' || bad "the books do not reconcile: $(<audit.json)"
fi
says health --as auditor; grep 'its port' out
buy 15s; ends=$?; echo "Sending it again ends with $ends: $(head -n 1 out)"
[ $ends != 3 ] || fault "a call that the bank has paid is certified as rejected"
[ "$(paid)" = 100 ] || fault "the seller was paid $(paid) for one call of 100, under one id"
ok "the call waits, and was paid once"
