# A PostgreSQL server for a script, which listens only on a socket in a scratch folder.
owner=()
[ "$UID" != 0 ] || owner=(setpriv --reuid nobody)
start_database() {
	"${owner[@]}" postgres -D "$PGHOST/pg" -k "$PGHOST" -h '' -c shared_buffers=1GB -c max_wal_size=8GB 2>>"$PGHOST/pg.log" &
	database=$!
	until pg_isready -q; do sleep 0.2; done
}
sql() { psql -XqAt -v ON_ERROR_STOP=1 "$@"; }
new_database() { # FOLDER
	chmod 777 "$1"
	export PGHOST=$1 PGUSER=bank PGDATABASE=postgres
	"${owner[@]}" initdb -D "$1/pg" -E UTF8 -U bank -A trust >/dev/null 2>&1
	start_database
}
