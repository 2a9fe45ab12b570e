#!/usr/bin/env bash
# A ledger on 356aa418 has a cut, which loses a sale that its port has paid. While it is still closed, its operators upgrade it and its
# connector, and switch it to format 8, in which such a call "is not paid again, rejected or refused". Then they reopen it. Alice sends
# her call again before Bob repeats his offer. CONTROL=1: the cut is made by this release. EARLIER may name a built 356aa418.
# Run it from the root of a checkout.
source tools/faults/operator-common.inc
need jq python3 curl
new=$C C=${EARLIER:-$("$checkout/tools/earlier.sh" "$d" 356aa418)} || bad "no earlier release"
found a
cat >shop.star <<'END'
def offer(ctx, title):
    ctx.insert("offer/" + title, {})
def buy(ctx, title):
    if ctx.get_for_update("offer/" + title) == None:
        ctx.reject("not_found", "nobody offers that title")
    ctx.delete("offer/" + title)
    ctx.call("a/core.pay", {"from": "buyer", "to": "seller", "amount": 100})
method(offer, takes = {"title": str}, any_member = True)
method(buy, takes = {"title": str}, any_member = True)
END
govern contract a shop --source shop.star
open_bank a a/shop
shipped a
storage_fails a
offer() { q call a/shop.offer '{"title": "cargo"}' --id offer-1 --as bob; }
buy() { says call a/shop.buy '{"title": "cargo"}' --id "$1" --as alice --booked --patience 10s --timeout 30s; }
offer; buy buy-1 || bad "the purchase: $(<out)"
crash connector; lose_disks a; storage_returns a
[ -z "${CONTROL:-}" ] || C=$new
cut_ledger a
if [ -z "${CONTROL:-}" ]; then
  sleep 5; stop $(folders a); C=$new; start $(folders a)
  for v in $(folders a); do q accept a.cut --none --validator $v; done
  await 60 'rm -f proposal; says propose format a --validator a0 --out proposal' || bad "$(<out)"
  for v in $(folders a); do q approve proposal --validator $v; done
  await 30 'says enact proposal' || bad "$(<out)"
fi
connect; reopen a
await 30 'says timers a --as auditor' || bad "the ledger has not opened: $(<out)"
says health --as auditor; grep -qE ' 8 +[a-z_]+$' out || bad "it is not in format 8: $(<out)"
sleep 5
buy buy-1; again_ends=$?; echo "Making it again ends with $again_ends: $(head -n 1 out)"
offer
await 60 'audit && grep -q forgotten audit.json' || bad "the audit: $(cat audit.json err)"
govern port-repair a core --forgotten audit.json
await 60 'audit && jq -e ".reconciles and (.stopped | not)" audit.json >/dev/null' || bad "the books do not reconcile: $(<audit.json)"
show status a buy-1 --as alice; status_ends=$?
[ $again_ends != 3 ] || buy buy-2
[ "$(paid)" = 100 ] && [ $status_ends != 3 ] ||
  fault "in format 8, a call that the bank had paid was certified as rejected, status ends with $status_ends after the repair, and the seller was paid $(paid) for one title of 100"
ok "the call is split, and was paid once"
