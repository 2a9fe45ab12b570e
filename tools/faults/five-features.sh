#!/usr/bin/env bash
# A port, timers, keys for staff, numbered logs and three mirrors work under load through one event after another. The clients'
# record, the ledgers, the bank's database and the mirrors must then agree to the cent, or each difference must have been named.
#
#   five-features.sh CALLTREE OLD     where OLD is the binary of b4049aa6, and calltree-liar lies beside CALLTREE
#
# EVENTS lists some of those in five-features.py, and a + joins those that come at once. CONTROL=1 leaves out all but the upgrade.
# POOLED=1 puts PgBouncer before the database, ENGINE chooses the engine, and KEEP=1 keeps the folder. It uses fixed ports of
# loopback, so give it a network of its own.
OLD=$(realpath "${2:?the binary of the release before}")
source "$(dirname "$0")/outside-common.inc"
new_database
sql -f "$checkout/examples/ports/bank.sql" || bad "the bank's tables"
"${owner[@]}" pg_basebackup -D "$d/standby" -R -N -c fast || bad "pg_basebackup"
start_database standby 5433
sql -c "alter system set synchronous_standby_names = '*'" -c "select pg_reload_conf()" >/dev/null
await 30 '[ "$(sql -c "select sync_state from pg_stat_replication")" = sync ]' || bad "the standby is not synchronous"
if [ -n "$POOLED" ]; then
  echo '"bank" ""' >users
  printf '%s\n' '[databases]' 'postgres = host=127.0.0.1 port=5432' '[pgbouncer]' 'listen_addr = 127.0.0.1' 'listen_port = 6432' \
    'unix_socket_dir =' 'auth_type = trust' "auth_file = $d/users" 'pool_mode = transaction' >pgbouncer.ini
  behind pgbouncer.log "${owner[@]}" pgbouncer pgbouncer.ini
  export POOLER=$last
fi
behind devnet.log "$C" devnet --dir net --ledgers a,b,c --members alice,bob,bank --seats 7,7,4 --engine "${ENGINE:-simplex}" --from "$OLD"
await 180 'grep -qs "are ready" devnet.log' || bad "devnet: $(tail -n 1 devnet.log)"
echo "The folder is $d."
python3 -uB "$here/five-features.py" "$C" "${servers[0]}"
