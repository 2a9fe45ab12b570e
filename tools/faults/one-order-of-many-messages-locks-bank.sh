#!/bin/bash
# One order makes the bank's trigger run RAISE INFO a thousand times, which no setting turns off. The connector, on a Unix socket, has just
# frozen. The server waits to send those messages, with the bank's own rows locked. CONTROL=1: they are notices.
source "$(dirname "$0")/outside-common.inc"
new_database; bank_tables
# The sleep only widens the moment at which the connector may freeze.
sql <<END || bad "the trigger"
create function chatter() returns trigger language plpgsql as \$\$ begin
  perform pg_sleep(2);
  for n in 1..1000 loop raise $([ -n "$CONTROL" ] && echo notice || echo info) 'step %', n; end loop;
  return new;
end \$\$;
create trigger chatter before update on accounts for each row when (new.outgoing > old.outgoing) execute function chatter();
END
core="host=$d user=bank dbname=postgres"
up; shop; database_port "$core" --patience 20s
behind connector.log "$C" port run a/core --postgres "$core" --as bank; connector=$last
sell first --patience 0 >/dev/null 2>&1 & pids+=($!)
await 20 'sql -c "select wait_event from pg_stat_activity" | grep -q PgSleep' || bad "no page is being carried"
kill -STOP $connector
sql -c "set lock_timeout = '15s'" -c "update accounts set balance = balance + 1 where name = 'alice'" >own 2>&1; code=$?
kill -CONT $connector
((code == 0)) || fault "15 s after the connector froze, the bank's own deposit gets: $(head -n 1 own)"
echo "ok: the bank's own deposit went through"
