#!/bin/bash
# A port's tables are in a schema of their own, which its address names by search_path. It reaches the database through PgBouncer in
# transaction mode, which refuses that setting when a client connects. CONTROL=1: the address leads to the database itself.
source "$(dirname "$0")/outside-common.inc"
need pgbouncer; new_database
sql -c "create schema core"; PGOPTIONS='-c search_path=core' bank_tables
echo '"bank" ""' >users
printf '%s\n' '[databases]' '* = host=127.0.0.1 port=5432' '[pgbouncer]' 'listen_addr = 127.0.0.1' 'listen_port = 6432' 'unix_socket_dir =' \
  'auth_type = trust' "auth_file = $d/users" 'pool_mode = transaction' >pgbouncer.ini
behind pgbouncer.log "${owner[@]}" pgbouncer pgbouncer.ini
await 20 'pg_isready -q -p 6432' || bad "PgBouncer: $(tail -n 1 pgbouncer.log)"
tcp=6432; [ -z "$CONTROL" ] || tcp=5432
core="postgres://bank@127.0.0.1:$tcp/postgres?search_path=core&default_query_exec_mode=cache_describe"
up; shop
"$C" port deploy a/core --postgres "$core" >out 2>&1 || fault "port deploy: $(<out)"
database_port "$core" --patience 20s
behind connector.log "$C" port run a/core --postgres "$core" --as bank
sell first --booked >out 2>&1 || fault "the sale: $(<out) $(tail -n 1 connector.log)"
echo "ok: the sale is booked"
