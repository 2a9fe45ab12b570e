#!/bin/bash
# The bank's sslrootcert has its root and its issuing authority, as PostgreSQL's manual allows. The root has revoked that authority, and both
# lists are where psql looks. psql refuses the server. The connector believes it. It needs openssl. CONTROL=1: sslrootcert has only the root.
source "$(dirname "$0")/outside-common.inc"
need openssl; new_database; bank_tables
ca() { printf '%s\n' '[ca]' 'default_ca = own' '[own]' "database = $1.index" 'default_md = sha256' 'default_crl_days = 2' >ca.cnf; touch "$1.index"
  openssl ca -config ca.cnf -keyfile "$1.key" -cert "$1.crt" "${@:2}"; }
issue() { openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout "$1.key" -out "$1.crt" -subj "/CN=$2" -days 2 "${@:3}"; }
{ issue root root && issue issuing issuing -CA root.crt -CAkey root.key &&
  issue pg/server 127.0.0.1 -CA issuing.crt -CAkey issuing.key -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:false &&
  ca root -revoke issuing.crt && ca root -gencrl -out root.crl && ca issuing -gencrl -out issuing.crl; } >openssl.log 2>&1 ||
  bad "openssl: $(tail -n 2 openssl.log)"
cat issuing.crt >>pg/server.crt; cat root.crl issuing.crl >all.crl
cp root.crt trusted.crt; [ -n "$CONTROL" ] || cat issuing.crt >>trusted.crt
chown --reference pg pg/server.*; chmod 600 pg/server.key
sql -c "alter system set ssl = on" -c "select pg_reload_conf()" >/dev/null
core="postgres://bank@127.0.0.1/postgres?sslmode=verify-full&sslrootcert=$d/trusted.crt"
await 10 'sql "$core" -c "select 1" >psql.out 2>&1' || bad "TLS: $(<psql.out)"
up; shop; database_port "$core" --patience 20s
export PGSSLCRL=$d/all.crl
sql "$core" -c "select 1" >psql.out 2>&1 && bad "psql takes the revoked authority"
behind connector.log "$C" port run a/core --postgres "$core" --as bank
sell first --booked --patience 0 --timeout 15s >out 2>&1 || { echo "ok: the connector refuses the server too: $(tail -n 1 connector.log)"; exit 0; }
fault "a sale was booked on the word of a server of which psql says: $(<psql.out)"
