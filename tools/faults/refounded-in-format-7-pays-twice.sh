#!/usr/bin/env bash
# A timer on loans collects 100 on cash. Then loans loses its keys, its backup lacks that firing, and the consortium is founded again
# with this release. Members still run 356aa418, so the plan has `format = 7`, and both ledgers switch as soon as they run, as
# upgrading.md said. Only then are contracts deployed and timers released.
# The plan must be refused, or the loan not be collected again.
# CONTROL=1: the plan names no format. Run it from the root of a checkout.
source tools/faults/operator-common.inc
need jq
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
def lend(ctx, wait):
    ctx.schedule("due", ctx.time_ms + wait, "collect", {"payer": ctx.submitter})
def collect(ctx, payer):
    ctx.call("cash/accounts.collect", {"payer": payer})
method(lend, takes = {"wait": int}, any_member = True)
method(collect, takes = {"payer": str})
END
deploy() { govern contract cash accounts --source accounts.star; govern contract loans book --source book.star; }
balance() { says read cash/accounts/alice --as auditor && grep -oE '^[0-9]+' out | head -n 1; }
deploy
q call cash/accounts.deposit '{"amount": 1000}' --as alice
shipped loans
q call loans/book.lend '{"wait": 4000}' --as alice
sleep 2
storage_fails loans
await 30 '[ "$(balance)" = 900 ]' || bad "the timer has not fired: $(<out)"
lose_disks loans; storage_returns loans

stop $(folders cash)
q validator backup cash0 cash.tar.gz
q validator verify-backup cash0 cash.tar.gz --export cash.jsonl
q recover loans0 --export loans.jsonl
grep -q '#applied/loans/' cash.jsonl || bad "the export of cash does not name the firing"
again=x PLAN='later_contracts = ["accounts", "book"]'
[ -n "${CONTROL:-}" ] || PLAN+=$'\nformat = 7'
[ -n "${CONTROL:-}" ] || bad() {
  grep -q "needs format 8" out && ok "the plan is refused"
  echo "set-up failed: $*"; exit 2
}
found cash loans
[ -n "${CONTROL:-}" ] || { govern format cash; govern format loans; sleep 3; }
deploy
await 30 'says timers loans --as auditor' || bad "loans has not opened: $(<out)"
govern timers loans
await 60 'says timers loans --as auditor; grep -q "^0 timers" out' || bad "the timer has not ended: $(<out)"
sleep 2; left=$(balance)
says events loans --as auditor --everyone; named=$?
says health --as auditor; healthy=$?
[ "$left" = 900 ] || fault "one loan of 100 has left alice with $left of 1000. events ends with $named, and health with $healthy"
ok "the loan was collected once"
