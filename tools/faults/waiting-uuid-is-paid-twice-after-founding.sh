#!/usr/bin/env bash
# Shows at 8ef39ab1. A sale with the root shop is paid through a port of the ledger cash. Its id is a UUIDv7, as by default. Then shop
# loses its keys, and its backup lacks the sale, which cash has kept. The consortium is founded again. Alice has kept no receipt, and
# sends the sale again before the port's connector is up. She is told to keep its id, and sends it once more when the port is open.
# It must not be paid again. CONTROL=1: she sends it only when the port is open.
source "$(dirname "$0")/operator-common.inc"
need jq python3 curl
found cash shop
cat >fees.star <<'END'
def pay(ctx):
    ctx.call("cash/core.pay", {"from": "buyer", "to": "seller", "amount": 100})
method(pay, takes = {}, called_by = ["shop/shop"])
END
cat >shop.star <<'END'
def sell(ctx):
    ctx.call("cash/fees.pay", {})
method(sell, takes = {}, any_member = True)
END
deploy() { govern contract cash fees --source fees.star; govern contract shop shop --source shop.star; }
deploy; open_bank cash cash/fees
shipped shop

storage_fails shop
date=$(printf %012x "$(date +%s%3N)"); id=${date:0:8}-${date:8}-7000-8000-000000000001
sale() { says call shop/shop.sell --id "$id" --as alice --booked --patience "$1" --timeout 60s; }
sale 30s || bad "the sale: $(<out)"
crash connector; lose_disks shop; storage_returns shop
stop $(folders cash)
q validator backup cash0 cash.tar.gz
q validator verify-backup cash0 cash.tar.gz --export cash.jsonl
q recover shop0 --export shop.jsonl
again=x PLAN='later_contracts = ["fees", "shop"]'
found cash shop; deploy

[ -n "${CONTROL:-}" ] || { sale 1s; echo "Sending it early ends with $?: $(grep calltree: out)"; }
connect
await 60 'says health --as auditor' || bad "the port has not opened: $(<out)"
sale 10s; echo "Sending it once health passes ends with $?: $(head -n 1 out)"
says health --as auditor; healthy=$?; audit
[ "$(paid)" = 100 ] || fault "the seller was paid $(paid) for one sale of 100. health ends with $healthy, and the audit reconciles: $(jq .reconciles audit.json)"
ok "the sale was paid once"
