#!/bin/bash
# The bank's database is restored from a dump that lacks the last two of three sales. The audit must name both, trace must call neither
# booked, and a repair must pay each once. CONTROL=1: the dump has all three.
source "$(dirname "$0")/outside-common.inc"
new_database; bank_tables
core=postgres://bank@127.0.0.1/postgres
up; shop; database_port $core --patience 20s
behind connector.log "$C" port run a/core --postgres $core --as bank
for sale in first second third; do
  sell $sale --booked >out 2>&1 || bad "the $sale sale: $(<out)"
  [ $sale != first ] && [ -z "$CONTROL" ] || pg_dump --clean >core.sql || bad "pg_dump"
done
sql -1 -f core.sql >/dev/null || bad "the restore"
booked() { "$C" trace "$1" --as alice 2>&1 | grep -q 'in every outside system'; }
paid() { sql -c "select balance from accounts where name = 'bob'"; }
if ! "$C" port audit a/core --postgres $core --as bank --json >audit.json 2>err; then
  for sale in second third; do grep -q "\"deal\":\"$sale\"" audit.json || fault "the audit does not name the $sale sale: $(<audit.json)"; done
  await 30 'booked first && ! booked second && ! booked third' || fault "trace does not tell the lost sales from the sound one"
  govern port-repair a core --again audit.json
fi
await 60 'booked second && booked third' || fault "the lost sales are not booked again: $(tail -n 1 connector.log)"
await 60 'sell fourth --booked >out 2>&1' || fault "the port has not resumed: $(<out)"
[ "$(paid)" = 400 ] || fault "bob has $(paid) for four titles of 100"
echo "ok: each sale has been paid once"
