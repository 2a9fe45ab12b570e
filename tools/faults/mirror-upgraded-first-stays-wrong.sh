#!/bin/bash
# A member upgrades its mirror while the validators still run 356aa418. A balance whose statement it may see, but which it may not
# read, gets a posting. After the validators' upgrade and the switch to format 8 the mirror still has it, though `listed`, and a new one does not.
# CONTROL=1: the validators are upgraded first. Its second argument is the binary of 356aa418.
OLD=${OLD:-$(realpath "$2")}
source "$(dirname "$0")/user-common.inc"
[ -x "${OLD:-}" ] || bad "OLD must be the program of 356aa418"
database
cat >bank.star <<'X'
def fund(ctx):
    ctx.open("cash")
    ctx.credit("cash", 5)
def may_read(member, key):
    return False
def may_see_statement(member, key):
    return True
method(fund, any_member = True)
X
up --ledgers a --members alice --scheme ed25519 --from "$OLD"
upgrade() { for seat in 0 1 2 3; do q devnet upgrade a $seat; done; q devnet switch a; }
q devnet deploy a bank.star
"$OLD" mirror --as alice --postgres "$DB" --once >out 2>&1 || bad "$(cat out)"
[ -z "${CONTROL:-}" ] || upgrade
q mirror --as alice --postgres "$DB" --once
q call a/bank.fund --as alice
q mirror --as alice --postgres "$DB" --once
[ -n "${CONTROL:-}" ] || upgrade
q mirror --as alice --postgres "$DB" --once
q mirror --as alice --postgres "$DB" --once --schema new
kept=$(sql -c "table calltree.balances") new=$(sql -c "table new.balances")
[ "$kept" = "$new" ] || fault "the mirror (listed: $(sql -c "select listed from calltree.ledgers")) has [$kept], and a new one [$new]"
echo ok
