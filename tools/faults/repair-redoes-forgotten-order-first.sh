#!/usr/bin/env bash
# The buyer pays the seller 100, and the seller pays that back. A cut loses the second deal, and `port-repair --forgotten` enters it. Later
# the bank's database is restored from before both. `port-repair --again` must carry them out in the order in which they were paid.
# CONTROL=1: the cut loses nothing. Run it from the root of a checkout.
source tools/faults/operator-common.inc
need jq python3 curl
found a
cat >shop.star <<'END'
def pay(ctx, payer, payee):
    ctx.call("a/core.pay", {"from": payer, "to": payee, "amount": 100})
method(pay, takes = {"payer": str, "payee": str}, any_member = True)
END
govern contract a shop --source shop.star
open_bank a a/shop
pay() { q call a/shop.pay "{\"payer\": \"$1\", \"payee\": \"$2\"}" --id "$1-pays" --as alice --booked --patience 30s --timeout 60s; }
reconciled() { await $1 'audit && jq -e ".reconciles and (.stopped | not)" audit.json >/dev/null'; }
cp bank.db bank.copy
pay buyer seller
[ -z "${CONTROL:-}" ] || pay seller buyer
shipped a; storage_fails a
[ -n "${CONTROL:-}" ] || pay seller buyer
lose_disks a; storage_returns a
cut_ledger a; reopen a
if [ -z "${CONTROL:-}" ]; then
  await 60 'audit && grep -q forgotten audit.json' || bad "the audit: $(cat audit.json err)"
  govern port-repair a core --forgotten audit.json
fi
reconciled 60 || bad "the books do not reconcile: $(<audit.json)"

crash service; cp bank.copy bank.db; behind service python3 service.py bank.db 8700 token "$place"
await 60 'audit && [ "$(jq "[.findings[]? | select(.kind == \"lost\")] | length" audit.json)" = 2 ]' || bad "the audit: $(cat audit.json err)"
sleep 5; audit; govern port-repair a core --again audit.json
reconciled 25 && [ "$(paid)" = 0 ] && ok "both have been carried out again"
show port audit "${bank[@]}" --as auditor
fault "the repayment was tried before the payment that funds it, and is rejected for good: the seller has $(paid), and should have 0"
