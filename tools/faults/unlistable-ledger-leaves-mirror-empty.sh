#!/bin/bash
# A read rule fails on one record of a ledger in format 7. A new mirror of that ledger says that it "goes on with its changes", but never
# stores a record or a balance. CONTROL=1: the mirror also has a second, empty ledger.
source "$(dirname "$0")/user-common.inc"
database
cat >book.star <<'X'
def write(ctx, key, value):
    ctx.put(key, value)
def fund(ctx):
    ctx.open("cash")
    ctx.credit("cash", 5)
def may_read(member, key, record):
    return key == "cash" or record == None or record["owner"] == member
method(write, takes = {"key": str, "value": dict}, any_member = True)
method(fund, any_member = True)
X
up --ledgers "a${CONTROL:+,b}" --members alice --format 7 --scheme ed25519
q devnet deploy a book.star
q call a/book.write '{"key": "odd", "value": {}}' --as alice
start mirror.log mirror --as alice --postgres "$DB"
for _ in $(seq 100); do grep -q "goes on with its changes" mirror.log && break; sleep .2; done
sleep 2
q call a/book.write '{"key": "new", "value": {"owner": "alice"}}' --as alice
q call a/book.fund --as alice --id last
for _ in $(seq 100); do [ "$(sql -c "select count(*) from calltree.deals where id = 'last'")" = 1 ] && shown=1 && break; sleep .2; done
cat mirror.log
[ -n "${shown:-}" ] || bad "the mirror lacks the deal"
keys=$(sql -c "select key from calltree.records union all select key from calltree.balances")
[ -n "$keys" ] || fault "the mirror has the later deals, but neither the record nor the balance that they wrote"
echo ok: $keys
