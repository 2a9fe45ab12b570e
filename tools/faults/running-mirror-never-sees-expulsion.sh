#!/bin/bash
# A mirror is running when cash is lost, with one commit on its way there. Over 100,000 deals of trade depend on that one, and trade then
# expels cash. The mirror must go on without cash. CONTROL=1: the mirror is restarted after the expulsion. FEW=1: only 1,000 deals follow.
source "$(dirname "$0")/user-common.inc"
database
cat >book.star <<'X'
def local(ctx):
    ctx.put("last", ctx.id)
def sale(ctx):
    ctx.put("last", ctx.id)
    ctx.call("cash/book.paid", {})
def paid(ctx):
    ctx.insert("paid/" + ctx.id, {})
def other(ctx):
    ctx.insert(ctx.id, {})
def may_read(member, key):
    return True
method(local, any_member = True)
method(other, any_member = True)
method(sale, any_member = True)
method(paid, called_by = ["trade/book"])
X
up --ledgers trade,cash --members bank --scheme ed25519
for ledger in trade cash; do q devnet deploy $ledger book.star; done
start mirror.log mirror --as bank --postgres "$DB"; mirror=$last
# shows ID SECONDS
shows() { for _ in $(seq $2); do [ "$(sql -c "select count(*) from calltree.deals where id = '$1'" 2>/dev/null)" = 1 ] && return; sleep 1; done; false; }
q call trade/book.sale '{}' --as bank --id first; shows first 30 || bad "the mirror: $(cat mirror.log)"
q devnet delay 2000 ledgers # This only widens the moment at which a commit is on its way.
q call trade/book.sale '{}' --as bank --id last-sale --saved --timeout 40s
for seat in 0 1 2 3; do q devnet kill cash $seat; done
q devnet delay 0 ledgers
rows=120000; [ -z "${FEW:-}" ] || rows=1000
seq -f '{"id":"n%.0f","args":{}}' $rows >deals.jsonl
q batch deals.jsonl --rows $rows --name trade/bank/many --method trade/book.local --parallel 2000
shows last-sale 1 && bad "the commit had arrived"
govern expel trade cash
q call trade/book.other '{}' --as bank --id after
restart() { kill $mirror; wait $mirror; start mirror.log mirror --as bank --postgres "$DB"; }
[ -z "${CONTROL:-}" ] || restart
shows after 90 && { echo "ok: the mirror goes on"; exit 0; }
said="90 s after the expulsion, the mirror has $(sql -c "select count(*) from calltree.deals") of $((rows + 3)) deals. It has last said: '$(tail -n 1 mirror.log)'."
restart; began=$SECONDS; shows after 90 && said+=" Restarted, it had them all in $((SECONDS - began)) s."
fault "$said"
