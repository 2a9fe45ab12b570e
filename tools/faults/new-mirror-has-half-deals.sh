#!/usr/bin/env bash
# A mirror starts with --from-now while payments go from a to b, which is 200 ms away. It must have both postings of each, or neither.
# CONTROL=1 leaves out --from-now.
source "$(dirname "$0")/outside-common.inc"
new_database
up --ledgers b --direct=false
cat >bank.star <<'END'
def start(ctx):
    ctx.open("cash")
    ctx.credit("cash", 100000)
def pay(ctx):
    ctx.debit("cash", 1)
    ctx.call("b/bank.receive", {})
def receive(ctx):
    ctx.credit("cash", 1)
method(start, any_member = True)
method(pay, any_member = True)
method(receive, called_by = ["a/bank"])
END
for ledger in a b; do q devnet deploy $ledger bank.star; q call $ledger/bank.start --as alice; done
q devnet delay 200 ledgers
payers=()
for payer in {1..12}; do
  for _ in {1..8}; do "$C" call a/bank.pay --as alice; done >/dev/null 2>&1 &
  payers+=($!)
  sleep 0.1
done
[ -n "$CONTROL" ] || from=--from-now
for schema in one two three; do q mirror --postgres postgres:// --as auditor --schema $schema --once $from; done
wait "${payers[@]}"
for schema in one two three; do
  q mirror --postgres postgres:// --as auditor --schema $schema --once $from
  halves=$(sql -c "select count(*) from (select from $schema.postings where abs(amount) = 1 group by deal having sum(amount) <> 0) half")
  [ "$halves" = 0 ] || fault "a mirror has one posting each of $halves deals"
done
echo "ok: every deal in the mirrors is whole"
