#!/usr/bin/env bash
# A database is restored, and has lost a booked payment. Governance writes that order off, or with AGAIN=1 has it carried out again,
# which the database turns down. The deal is then split, so the signer's history and the mirror's view `splits` must say so.
# CONTROL=1 has it carried out again, and paid.
source "$(dirname "$0")/outside-common.inc"
need jq
new_database; bank_tables
sql -c "create database books"
up; shop; database_port postgres://
connect() { behind connector.log "$C" port run a/core --postgres postgres:// --as bank; connector=$last; }
audit() { "$C" port audit a/core --postgres postgres:// --as bank --json 2>err | head -n 1 >audit.json; }
connect
sell first --booked >out 2>&1 || bad "the first sale: $(<out)"
pg_dump --clean >dump.sql
sell second --booked >out 2>&1 || bad "the second sale: $(<out)"
kill "$connector"; wait "$connector"
sql -f dump.sql >/dev/null || bad "the restore"
[ -z "$AGAIN" ] || [ -n "$CONTROL" ] || sql -c "update accounts set balance = 0 where name = 'alice'"
connect
audit
order=$(jq -r '.findings[] | select(.kind == "lost") | .id' audit.json)
[ -n "$order" ] || bad "the audit names no lost order: $(<audit.json)"
if [ -n "$AGAIN$CONTROL" ]; then govern port-repair a core --again audit.json; sleep 5; fi
[ -n "$CONTROL" ] || govern port-repair a core --write-off "$order"
await 30 'audit; jq -e ".reconciles and (.stopped | not)" audit.json >/dev/null' || bad "the port does not resume: $(<audit.json)"

"$C" status a second --as alice >status 2>&1; status=$?
"$C" events a --as alice >events 2>&1; events=$?
q mirror --postgres postgres:///books --as alice --once
splits=$(sql -d books -c "select count(*) from calltree.splits")
paid=$(sql -c "select balance from accounts where name = 'bob'")
grep second events
echo "Bob has $paid for two titles of 100. status ends with $status, events with $events, and the mirror has $splits splits."
[ "$paid" = 200 ] || [ "$events$splits" = 81 ] ||
  fault "the second sale is unpaid for good, but the last word of it in alice's history and in her mirror is that it is booked"
echo "ok: the history and the mirror say what the database has"
