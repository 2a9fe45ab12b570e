#!/bin/bash
# A mirror is off while 1,600 deals commit one after another. One of their two ledgers then goes down. When the mirror is back, it shows
# nothing more of the healthy ledger, though changes.md says that this takes 100,000 held deals. CONTROL=1: the same deals share blocks.
# The later deal has a log of its own, since an entry after the held ones would rightly wait for them.
source "$(dirname "$0")/user-common.inc"
database
cat >book.star <<'X'
def local(ctx):
    ctx.append("notes", {"id": ctx.id})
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
seq 1600 | sed 's/.*/{"id": "sale-&"}/' >sales.jsonl
q batch sales.jsonl --name trade/bank/sales --method trade/book.sale --rows 1600 --parallel "$([ -n "${CONTROL:-}" ] && echo 800 || echo 1)"
stop_cash
start mirror.log mirror --as bank --postgres "$DB"
sleep 5
q call trade/book.local '{}' --as bank --id later
shows later || fault "30 s on, the mirror lacks a deal of the healthy ledger alone. Ledger, height, held: $(sql -c 'select ledger, height, held from calltree.ledgers')"
echo ok
