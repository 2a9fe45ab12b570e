#!/bin/bash
# The bank's database is restored from a backup that lacks a booked payment, and the operators follow "After a restore". Just then one of the
# bank's own transactions has the payer's row for a few seconds. The repeated try is answered `busy`, which its id keeps for good. So the
# payment is never made, however often the repair is repeated. It needs jq. CONTROL=1: that transaction has another account's row.
source "$(dirname "$0")/outside-common.inc"
need jq pg_dump; new_database; bank_tables; sql -c "insert into accounts values ('carol', 'carol', 0)"
core=postgres://bank@127.0.0.1/postgres
up; shop; database_port "$core" --patience 20s
pg_dump --clean >backup.sql || bad pg_dump
behind connector.log "$C" port run a/core --postgres "$core" --as bank; connector=$last
sell first --booked >out 2>&1 || bad "the sale: $(<out)"
kill $connector; wait $connector; sql -f backup.sql >/dev/null || bad "the restore"
behind connector.log "$C" port run a/core --postgres "$core" --as bank; sleep 5
row=alice; [ -z "$CONTROL" ] || row=carol
for round in 1 2 3; do
  "$C" port audit a/core --postgres "$core" --as bank --json >audit.json 2>err && break
  rm -f repair.proposal
  "$C" propose port-repair a core --again audit.json --out repair.proposal >repair.out 2>&1 || { ((round > 1)) && break; bad "the repair: $(<repair.out)"; }
  q devnet approve repair.proposal
  ((round > 1)) || behind own.log sql -c "update accounts set balance = balance + 1 where name = '$row'; select pg_sleep(3)"
  q enact repair.proposal; sleep 10
done
bob=$(sql -c "select balance from accounts where name = 'bob'")
[ "$bob" != 100 ] || { echo "ok: bob has been paid again"; exit 0; }
"$C" status a first --as alice >out 2>&1; code=$?
fault "bob has $bob of 100, though alice has $(sql -c "select balance from accounts where name = 'alice'"). The order is $(sql -c "select state from calltree_holds")," \
  "and status ends with $code. The audit says: $(jq -r '.findings[].text' audit.json). Another repair: $(tail -n 1 repair.out)"
