#!/usr/bin/env bash
# Shows at 8ef39ab1. A contract on loans numbers its loans, and names each one's timer by that number. Alice and Bob borrow, and the
# timers collect on the healthy ledger cash. A cut of loans loses the calls and the firings, and names the firings as split. Both make
# their lost calls again under their ids, as errors.md says, but Bob is first. No loan may be collected again. The timers have other
# names now, so they wait for the operators.
# CONTROL=1: Alice is first, as she was before.
source "$(dirname "$0")/operator-common.inc"
found cash loans
cat >accounts.star <<'END'
def deposit(ctx, amount):
    ctx.open(ctx.submitter)
    ctx.credit(ctx.submitter, amount)
def collect(ctx, payer):
    ctx.debit(payer, 100)
method(deposit, takes = {"amount": int}, any_member = True)
method(collect, takes = {"payer": str}, called_by = ["loans/book"])
END
cat >book.star <<'END'
def lend(ctx):
    number = (ctx.get_for_update("count") or 0) + 1
    ctx.put("count", number)
    ctx.schedule("due/%d" % number, ctx.time_ms + 500, "collect", {"payer": ctx.submitter})
def collect(ctx, payer):
    ctx.call("cash/accounts.collect", {"payer": payer})
method(lend, takes = {}, any_member = True)
method(collect, takes = {"payer": str})
END
govern contract cash accounts --source accounts.star; govern contract loans book --source book.star
balances() { local m; echo $(for m in alice bob; do says read cash/accounts/$m --as auditor && grep -oE '^[0-9]+' out | head -n 1; done); }
lend() { local m; for m; do q call loans/book.lend '{}' --id loan-1 --as "$m" --patience 30s; done; }
for m in alice bob; do q call cash/accounts.deposit '{"amount": 1000}' --as $m; done
shipped loans
storage_fails loans
lend alice bob
await 30 '[ "$(balances)" = "900 900" ]' || bad "the timers have not fired: $(<out)"
lose_disks loans; storage_returns loans
cut_ledger loans cash; reopen loans
await 30 'says timers loans --as auditor' || bad "loans has not opened: $(<out)"
if [ -n "${CONTROL:-}" ]; then lend alice bob; else
  lend bob alice
  await 30 'says timers loans --as auditor; [ "$(grep -c "may have fired" out)" = 2 ]' || fault "the timers are not in doubt: $(<out)"
  govern timers loans --fired 'book/due/*'
fi
await 60 'says timers loans --as auditor; grep -q "^0 timers" out' || bad "the timers have not ended: $(<out)"
sleep 2; show events loans --as alice; show health --as auditor; left=$(balances)
[ "$left" = "900 900" ] || fault "one loan of 100 each, under one id, has left alice and bob with $left of 1000"
ok "each loan was collected once"
