#!/usr/bin/env bash
# A restored database has lost the hold of a committed sale, so that is split. Governance has it carried out again, and it is booked.
# The history and the mirror must then take the split back, for the member's own key and for one that reads only the shop.
# CONTROL=1 restores nothing.
source "$(dirname "$0")/outside-common.inc"
need jq
new_database; bank_tables
sql -c "create database books"
up; shop; database_port postgres://
q delegate add reports --as alice --read a/shop/ --expires 1h
connect() { behind connector.log "$C" port run a/core --postgres postgres:// --as bank; connector=$last; }
audit() { "$C" port audit a/core --postgres postgres:// --as bank --json 2>err | head -n 1 >audit.json; }
pg_dump --clean >dump.sql
sql -c "alter table accounts add constraint frozen check (name <> 'bob' or balance = 0)" # so that the confirm waits
connect
sell first >out 2>&1 || bad "the sale: $(<out)"
kill "$connector"; wait "$connector"
if [ -n "$CONTROL" ]; then
  sql -c "alter table accounts drop constraint frozen"
  connect
else
  sql -f dump.sql >/dev/null || bad "the restore"
  connect
  await 60 '"$C" events a --as alice >out 2>&1; [ $? = 8 ]' || bad "the sale is not split"
  audit
  govern port-repair a core --again audit.json
fi
await 60 '"$C" status a first --as alice --json 2>&1 | grep -q "\"booked\":true"' || bad "the sale is not booked after the repair"

"$C" events a --as alice --receipts >receipts 2>err; "$C" verify receipts --any-outcome >out 2>&1
echo "status ends with 0, and verify with $?."
for key in alice alice/reports; do
  "$C" events a --as $key >events 2>&1; events=$?
  q mirror --postgres postgres:///books --as $key --schema "${key#*/}" --once
  splits=$(sql -d books -c "select count(*) from ${key#*/}.splits")
  echo "For $key, events ends with $events, and the mirror has $splits splits."
  [ "$events$splits" = 00 ] || wrong+=" $key"
done
[ -z "$wrong" ] || fault "bob has been paid $(sql -c "select balance from accounts where name = 'bob'"), but the sale stays split for:$wrong"
echo "ok: the repair has taken the split back"
