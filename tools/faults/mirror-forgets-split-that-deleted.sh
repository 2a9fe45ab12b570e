#!/bin/bash
# A title moves from ledger a to the deal's root b, and a cut of b loses that. So the title is on neither ledger. Its owner, who did not sign,
# has a mirror that saw the deal. That mirror now drops the deal and names no split. CONTROL=1: a marks the title as moved, and does not delete it.
source "$(dirname "$0")/outside-common.inc"
new_database
up --ledgers b --scheme ed25519 ${FORMAT:+--format $FORMAT}
leave='ctx.delete("title")'; [ -z "$CONTROL" ] || leave='ctx.put("title", {"moved": True})'
cat >titles.star <<END
def issue(ctx):
    ctx.insert("title", {"owner": "bob"})
def fetch(ctx):
    ctx.insert("title", {"owner": "bob"})
    ctx.call("a/titles.leave", {})
def leave(ctx):
    $leave
def may_read(member, key):
    return True
method(issue, any_member = True)
method(fetch, any_member = True)
method(leave, called_by = ["b/titles"])
END
for ledger in a b; do q devnet deploy $ledger titles.star; done
q call a/titles.issue --as alice
q mirror --postgres postgres:// --as bob --once
back_up b
q call b/titles.fetch --as alice --id moved
q mirror --postgres postgres:// --as bob --once
deal=$(sql -c "select deal from calltree.parts where ledger = 'b'"); [ -n "$deal" ] || bad "the mirror has not seen the deal"
cut_back b a
await 30 '"$C" status b moved --as alice >out 2>&1; [ $? = 8 ]' || bad "the deal is not split: $(cat out)"
q mirror --postgres postgres:// --as bob --once
q mirror --postgres postgres:// --as bob --once --schema new
of() { sql -c "select (select count(*) from $1.records) || ' records, ' || (select count(*) from $1.deals where deal = '$deal') || ' deal, '
  || (select count(*) from $1.splits where deal = '$deal') || ' split'"; }
[[ $(of calltree) = *"1 split" ]] || fault "the title is on neither ledger. The mirror has $(of calltree), and a new one $(of new)"
echo "ok: the mirror has $(of calltree)"
