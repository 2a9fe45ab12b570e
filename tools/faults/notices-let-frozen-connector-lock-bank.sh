#!/bin/bash
# The bank's table has a trigger that raises a notice for each change. The connector, on a Unix socket, freezes while the database runs a page.
# The server waits to send the notices, in the middle of the page, with the bank's own rows locked. No timeout ends that. CONTROL=1: no notices.
source "$(dirname "$0")/outside-common.inc"
new_database; bank_tables
level=notice; [ -z "$CONTROL" ] || level=debug
# The sleep only widens the moment at which the connector may freeze.
sql <<END || bad "the trigger"
create function log_change() returns trigger language plpgsql as \$\$ begin
  raise $level 'account % was %', new.name, old; perform pg_sleep(0.001); return new; end \$\$;
create trigger log_change before update on accounts for each row execute function log_change();
END
core="host=$d user=bank dbname=postgres"
up; shop; database_port "$core" --patience 20s
behind first.log "$C" port run a/core --postgres "$core application_name=first" --as bank; first=$last
sell first --booked >out 2>&1 || bad "the first sale: $(<out)"
seq 20000 | awk '{printf "{\"id\":\"s-%d\",\"method\":\"a/shop.sell\",\"args\":{\"payer\":\"alice\",\"payee\":\"bob\"}}\n", $1}' >sales.jsonl
sql -c "update accounts set balance = 1000000000 where name = 'alice'" 2>/dev/null
behind batch.log "$C" batch sales.jsonl --name a/alice/sales --rows 20000 --as alice
waits() { sql -c "select wait_event from pg_stat_activity where application_name = 'first' and state = 'active'"; }
deposit() { sql -c "set lock_timeout = '$1'" -c "update accounts set balance = balance + 1 where name = 'alice'" >own 2>&1; }
frozen=0
for _ in $(seq 12); do
  sleep 1; await 5 'waits | grep -q PgSleep' || break
  kill -STOP $first; frozen=$((frozen + 1))
  if ! deposit 12s; then
    behind second.log "$C" port run a/core --postgres "$core" --as bank
    deposit 30s || fault "42 s after the connector froze, its session waits in $(waits), and the bank's own deposit gets: $(head -n 1 own)." \
      "A spare connector says: $(tail -n 1 second.log)"
  fi
  kill -CONT $first
done
((frozen)) || bad "no page was carried: $(tail -n 2 batch.log)"
echo "ok: the bank's own deposit went through in each of $frozen freezes"
