#!/usr/bin/env bash
# A cut of b loses its half of a payment from a, and b opens without a, so that no ledger tells of the split. The mirrors of the auditor
# and of the payee must have the deal in `splits`, whether they ran throughout or are made afterwards. CONTROL=1 waits for a.
source "$(dirname "$0")/outside-common.inc"
new_database
up --ledgers b
cat >bank.star <<'END'
def start(ctx):
    ctx.open("cash")
    ctx.credit("cash", 1000)
def pay(ctx):
    ctx.debit("cash", 100)
    ctx.call("b/bank.receive", {})
def receive(ctx):
    ctx.credit("cash", 100)
def may_read(member, key):
    return True
def may_see_statement(member, key):
    return True
method(start, any_member = True)
method(pay, any_member = True)
method(receive, called_by = ["a/bank"])
END
for ledger in a b; do q devnet deploy $ledger bank.star; q call $ledger/bank.start --as alice; done
for member in bob auditor; do behind $member.log "$C" mirror --postgres postgres:// --as $member --schema $member; done
q call a/bank.pay --as alice --id kept
sleep 1
back_up b
q call a/bank.pay --as alice --id payment
postings() { sql -c "select count(*) from $1.postings join $1.deals using (deal) where id = 'payment'" 2>/dev/null; }
splits() { sql -c "select string_agg(id || ' ' || dropped_by, ',') from $1.splits join $1.deals using (deal)"; }
await 30 '[ "$(postings bob)$(postings auditor)" = 22 ]' || bad "the mirrors: $(cat bob.log auditor.log)"
if [ -n "$CONTROL" ]; then
  cut_back b a
else
  q devnet kill b all
  rm -r net/validators/b-v?/data
  q recover net/validators/b-v? --from backup.tar.gz --cut the.cut
  q devnet recover b
  q accept the.cut --none
  govern expel b a
  q propose reopen b --validator net/validators/b-v0 --out reopen.proposal --timeout 2m
  q devnet approve reopen.proposal; q enact reopen.proposal
fi
await 60 '[ "$(postings bob)$(postings auditor)" = 11 ]' || bad "the mirrors have kept both halves: $(cat bob.log auditor.log)"
for member in bob auditor; do
  q mirror --postgres postgres:// --as $member --schema new_$member --once
  for schema in $member new_$member; do
    [ "$(postings $schema) $(splits $schema)" = "1 payment b" ] ||
      fault "the mirror $schema has $(postings $schema) of the payment's two postings, and these splits: $(splits $schema)"
  done
done
echo "ok: each mirror names the deal as split"
