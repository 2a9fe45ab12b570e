#!/usr/bin/env bash
# Shows at 8ef39ab1. The backup fails before a port is opened. The bank pays for a call, and a cut loses the port and the call. The
# operators open the port again, and Alice makes her lost call again. It must be neither rejected nor paid again.
# CONTROL=1: the backup has the port.
source "$(dirname "$0")/operator-common.inc"
need jq python3 curl
found a
cat >shop.star <<'END'
def buy(ctx):
    ctx.call("a/core.pay", {"from": "buyer", "to": "seller", "amount": 100})
method(buy, takes = {}, any_member = True)
END
govern contract a shop --source shop.star
[ -z "${CONTROL:-}" ] || open_bank a a/shop
shipped a
storage_fails a
[ -n "${CONTROL:-}" ] || open_bank a a/shop
buy() { says call a/shop.buy '{}' --id buy-1 --as alice --booked --patience "$1" --timeout 60s; }
buy 30s || bad "the purchase: $(<out)"
lose_disks a; storage_returns a
cut_ledger a; reopen a
await 30 'says timers a --as auditor' || bad "the ledger has not opened: $(<out)"
show health --as auditor
buy 3s; ends=$?; echo "Making it again ends with $ends: $(head -n 1 out)"
[ -n "${CONTROL:-}" ] || govern port a core --place "$place" --witnesses bank --callers a/shop --patience 20s
buy 10s; echo "Once the port is open again, it ends with $?: $(head -n 1 out)"
show port audit "${bank[@]}" --as auditor
[ "${ends:-}" != 3 ] || fault "a call that the bank has paid is certified as rejected"
[ "$(paid)" = 100 ] || fault "the seller was paid $(paid) for one call of 100"
ok "the call was not rejected, and was paid once"
