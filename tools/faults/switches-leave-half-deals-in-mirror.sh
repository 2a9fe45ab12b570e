#!/usr/bin/env bash
# Two ledgers switch to format 7 one after the other, with a payment from one to the other in between. A mirror that is made
# afterwards must have both of its postings or neither. CONTROL=1 makes the payment after both switches.
source "$(dirname "$0")/outside-common.inc"
new_database
up --ledgers b --format 6
cat >bank.star <<'END'
def start(ctx):
    ctx.open("cash")
    ctx.credit("cash", 1000)
def pay(ctx, to):
    ctx.debit("cash", 100)
    ctx.call(to + "/bank.receive", {})
def receive(ctx):
    ctx.credit("cash", 100)
method(start, any_member = True)
method(pay, takes = {"to": str}, any_member = True)
method(receive, called_by = ["a/bank", "b/bank"])
END
for ledger in a b; do q devnet deploy $ledger bank.star; q call $ledger/bank.start --as alice; done
q devnet switch a
[ -z "$CONTROL" ] || q devnet switch b
q call a/bank.pay '{"to": "b"}' --as alice --id from-a
q call b/bank.pay '{"to": "a"}' --as alice --id from-b
[ -n "$CONTROL" ] || q devnet switch b
q call a/bank.pay '{"to": "b"}' --as alice --id later
q mirror --postgres postgres:// --as auditor --once
cat err
sql -c "select id, method, key, amount from calltree.postings left join calltree.deals using (deal)"
halves=$(sql -c "select id from calltree.postings left join calltree.deals using (deal) group by deal, id having sum(amount) <> 0")
[ -z "$halves" ] || fault "the mirror has half of these deals, and $(sql -c "select count(*) from calltree.splits") splits: $halves"
echo "ok: every deal in the mirror is whole"
