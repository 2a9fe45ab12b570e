#!/usr/bin/env bash
# Soon after a mirror has begun with --from-now, a deal goes from a to b. A cut of b keeps its vote and loses its commit, so b applies
# that again, and the deal is whole. The mirror must have both postings, and no split. CONTROL=1 leaves out --from-now.
source "$(dirname "$0")/outside-common.inc"
new_database
up --ledgers b --direct=false
cat >bank.star <<'END'
def start(ctx):
    ctx.open("cash")
    ctx.credit("cash", 1000)
def pay(ctx):
    ctx.debit("cash", 100)
    ctx.call("b/bank.receive", {})
def receive(ctx):
    ctx.credit("cash", 100)
method(start, any_member = True)
method(pay, any_member = True)
method(receive, called_by = ["a/bank"])
END
for ledger in a b; do q devnet deploy $ledger bank.star; q call $ledger/bank.start --as alice; done
[ -n "$CONTROL" ] || from=--from-now
behind mirror.log "$C" mirror --postgres postgres:// --as auditor $from
await 30 'grep -q "up to date" mirror.log' || bad "the mirror: $(<mirror.log)"
q devnet delay 700 ledgers
q call a/bank.pay --as alice --id first
"$C" call a/bank.pay --as alice --id second --deadline 30s >second 2>&1 &
payer=$!
await 20 '"$C" holds b --as auditor 2>&1 | grep -q second' || bad "b holds nothing"
back_up b
wait $payer || bad "the deal: $(<second)"
q devnet delay 0 ledgers
postings() { sql -c "select count(*) from calltree.postings join calltree.deals using (deal) where id = 'second'"; }
await 30 '[ "$(postings)" = 2 ]' || bad "the mirror lacks the deal: $(<mirror.log)"
cut_back b a
await 60 'grep -q "A cut has lost" mirror.log' || bad "the mirror has not seen the cut"
q call a/bank.pay --as alice --id third --patience 60s --timeout 90s
await 30 '[ "$(sql -c "select balance from calltree.balances where key = '\''b/bank/cash'\''")" = 1300 ]' || bad "b has not applied the deal again"
q status a second --as alice
splits=$(sql -c "select count(*) from calltree.splits where certain")
[ "$(postings) $splits" = "2 0" ] || fault "the deal is applied on both ledgers, but the mirror has $(postings) of its postings, and $splits certain splits"
echo "ok: the mirror has the whole deal"
