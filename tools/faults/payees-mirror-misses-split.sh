#!/usr/bin/env bash
# Alice pays bob from a to b, and bob may see the statements of both. A cut of a, or with CUT=b of b, then loses one half of the
# deal. Bob's mirror has the other half, so it must list the deal in `splits`. CONTROL=1 has bob sign the deal himself.
source "$(dirname "$0")/outside-common.inc"
new_database
up --ledgers b
cat >bank.star <<'END'
def start(ctx):
    ctx.open("cash")
    ctx.credit("cash", 1000)
def pay(ctx):
    ctx.debit("cash", 100)
    ctx.emit("sent", {}, to = ["bob"])
    ctx.call("b/bank.receive", {})
def receive(ctx):
    ctx.credit("cash", 100)
    ctx.emit("received", {}, to = ["bob"])
def may_read(member, key):
    return True
def may_see_statement(member, key):
    return True
method(start, any_member = True)
method(pay, any_member = True)
method(receive, called_by = ["a/bank"])
END
for ledger in a b; do q devnet deploy $ledger bank.star; q call $ledger/bank.start --as alice; done
lossy=${CUT:-a} payer=alice
[ -z "$CONTROL" ] || payer=bob
for member in bob auditor; do behind $member.log "$C" mirror --postgres postgres:// --as $member --schema $member; done
sleep 1
back_up "$lossy"
q call a/bank.pay --as $payer --id payment
postings() { sql -c "select count(*) from $1.postings join $1.deals using (deal) where id = 'payment'" 2>/dev/null; }
splits() { sql -c "select count(*) from $1.splits"; }
await 30 '[ "$(postings bob)" = 2 ]' || bad "bob's mirror: $(<bob.log)"
cut_back "$lossy" "$(tr ab ba <<<"$lossy")"
await 60 '[ "$(splits auditor)$(postings bob)" = 11 ]' || bad "the auditor's mirror has no split, or bob's has kept both halves"
await 10 '[ "$(splits bob)" = 1 ]' || {
  for ledger in a b; do "$C" events $ledger --as bob; done
  fault "bob's mirror has one of the deal's two postings, and nothing in splits"
}
echo "ok: bob's mirror names the deal as split"
