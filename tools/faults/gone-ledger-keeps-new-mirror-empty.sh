#!/bin/bash
# The ledger cash is gone for good, and trade has expelled it. changes.md says that a mirror then "waits for neither". But a new mirror
# never gets a record or a balance of trade, and `mirror --once` on an old schema never ends. CONTROL=1: cash is expelled, and still runs.
source "$(dirname "$0")/user-common.inc"
database
cat >book.star <<'X'
def local(ctx):
    ctx.append("invoices", {"id": ctx.id})
def sale(ctx):
    ctx.append("invoices", {"id": ctx.id})
    ctx.call("cash/book.paid", {})
def paid(ctx):
    ctx.insert("paid/" + ctx.id, {})
def may_read(member, key):
    return True
method(local, any_member = True)
method(sale, any_member = True)
method(paid, called_by = ["trade/book"])
X
up --ledgers trade,cash --members bank --scheme ed25519
for ledger in trade cash; do q devnet deploy $ledger book.star; done
q mirror --as bank --postgres "$DB" --once
stop_cash() { for seat in 0 1 2 3; do q devnet kill cash $seat; done; }
# shows ID waits for the mirror to have a deal.
shows() { for _ in $(seq 100); do [ "$(sql -c "select count(*) from calltree.deals where id = '$1'")" = 1 ] && return; sleep .3; done; false; }
q call trade/book.sale '{}' --as bank --id first
q mirror --as bank --postgres "$DB" --once
[ -n "${CONTROL:-}" ] || stop_cash
govern expel trade cash
q call trade/book.local '{}' --as bank --id second
timeout 40 "$C" mirror --as bank --postgres "$DB" --once >once.log 2>&1 & once=$!
start mirror.log mirror --as bank --postgres "$DB" --schema fresh
wait $once; code=$?
((code)) || sleep 5
deals=$(sql -c "select count(*) from fresh.deals") records=$(sql -c "select count(*) from fresh.records where key like 'trade/%'")
((records == 3)) || fault "after 40 s the new mirror has $deals deals and $records of trade's 3 records, and has said: '$(cat mirror.log)'." \
  "The old one's --once ended with $code (124 is killed)"
((code == 0)) || fault "mirror --once ended with $code (124 is killed after 40 s): $(cat once.log)"
echo ok
