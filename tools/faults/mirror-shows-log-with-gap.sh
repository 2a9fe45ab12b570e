#!/bin/bash
# Invoice 1 is of a deal with a ledger that then goes down, and invoice 2 of a local deal. The mirror shows invoice 2 and the length 2, with
# no invoice 1, which is a state that the ledger never had. CONTROL=1: no ledger is down.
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
[ -n "${CONTROL:-}" ] || stop_cash
q call trade/book.local '{}' --as bank --id second
start mirror.log mirror --as bank --postgres "$DB"
shows second
log=$(sql -c "select key, value from calltree.records where key like 'trade/book/invoices/%' order by key")
grep -q 000002 <<<"$log" && ! grep -q 000001 <<<"$log" && fault "the mirror's log has a gap: $log"
echo ok
