#!/bin/bash
# A deal rooted on c pays from a to b, and a cut of b loses the credit. A member that is an auditor of a alone then makes a mirror, which has
# the debit, no credit, and no split. CONTROL=1: the member is no auditor at all.
source "$(dirname "$0")/outside-common.inc"
new_database
up --ledgers b,c --scheme ed25519
cat >bank.star <<'END'
def start(ctx):
    ctx.open("cash")
    ctx.credit("cash", 1000)
def pay(ctx):
    ctx.call("a/bank.give", {})
    ctx.call("b/bank.take", {})
def give(ctx):
    ctx.debit("cash", 100)
def take(ctx):
    ctx.credit("cash", 100)
def may_read(member, key):
    return True
def may_see_statement(member, key):
    return True
method(start, any_member = True)
method(pay, any_member = True)
method(give, called_by = ["c/bank"])
method(take, called_by = ["c/bank"])
END
for ledger in a b c; do q devnet deploy $ledger bank.star; q call $ledger/bank.start --as alice; done
[ -n "$CONTROL" ] || govern member a net/members/bob.json --auditor --as auditor
back_up b
q call c/bank.pay --as alice --id paid
q devnet kill b all
rm -r net/validators/b-v?/data
q recover net/validators/b-v? --from backup.tar.gz --cut the.cut
q devnet recover b
q accept the.cut --none
for peer in a c; do govern cut $peer the.cut; done
q propose reopen b --validator net/validators/b-v0 --out reopen.proposal --timeout 2m
q devnet approve reopen.proposal; q enact reopen.proposal
await 30 '"$C" status c paid --as alice >out 2>&1; [ $? = 8 ]' || bad "the deal is not split: $(cat out)"
sleep 5
q mirror --postgres postgres:// --as bob --once
halves=$(sql -c "select id, sum(amount) from calltree.postings join calltree.deals using (deal)
  where id = 'paid' and deal not in (select deal from calltree.splits) group by id")
[ -z "$halves" ] || fault "the mirror has half of a deal ($halves), and $(sql -c "select count(*) from calltree.splits") splits"
echo "ok: $(sql -c "select id, dropped_by, certain from calltree.splits join calltree.deals using (deal)")"
