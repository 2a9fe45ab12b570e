#!/bin/bash
# A member keeps a mirror with release 356aa418, and installs the new program. The mirror must go on in its tables.
# EARLIER may name a built 356aa418. CONTROL=1: the new program makes the tables. It needs PostgreSQL's programs on the PATH.
# Run it from the root of a checkout.
checkout=$PWD; source tools/postgres.inc; source tools/faults/standalone.inc
old=${EARLIER:-$("$checkout/tools/earlier.sh" "$d" 356aa418)} || bad "no earlier release"
[ -z "$CONTROL" ] || old=$C
chmod 755 "$d"; mkdir db; new_database "$d/db"; pid[db]=$database
BIN=$old; prepare; launch; deposit 100
mirror() { "$1" mirror --as auditor --postgres "postgres:///postgres?host=$PGHOST&user=bank" --once &>out; }
mirror "$old" || bad "the first mirror: $(tail -n 2 out)"
deposit 50
mirror "$C" || fault "the mirror says: $(tail -n 2 out)"
[ "$(sql -c "SELECT balance FROM calltree.balances WHERE key = 'bank/cash/bob'")" = 150 ] || fault "its balance is not 150"
ok "the mirror goes on"
