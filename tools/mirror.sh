#!/bin/bash
# Mirrors the standard mix into PostgreSQL, checks the tables against the ledgers, and prints the lag and the CPU.
#
#   tools/mirror.sh RATE SECONDS [MEMBER...]
#
# Each member gets a mirror. With FAULTS=1, cash has two liars, title rotates a seat and has one wiped, and the mirrors and the
# database are killed. DEVNET has further flags for the devnet. It needs `make build`, and PostgreSQL's programs on the PATH.
set -euo pipefail
rate=$1 seconds=$2 members=("${@:3}") calltree=${CALLTREE:-bin/calltree}
dir=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null; wait; rm -rf "$dir"' EXIT
export CALLTREE_NETWORK=$dir/net

source "$(dirname "$0")/postgres.inc"
start_mirrors() {
	mirrors=()
	for member in "${members[@]}"; do
		"$calltree" mirror --postgres postgres:// --as "$member" --schema "$member" 2>>"$dir/$member.log" &
		mirrors+=($!)
	done
}
# ticks prints the CPU time of some processes, in hundredths of a second.
ticks() { for pid; do cat "/proc/$pid/stat"; done | awk '{ sum += $14 + $15 } END { print sum + 0 }'; }
# spread describes one column of seconds.
spread() { cut -d'|' -f"$1" | sort -n | awk '{ s[NR] = $1 } END { printf "median %.2f s, worst %.2f s", s[int(NR / 2)], s[NR] }'; }

new_database "$dir"
"$calltree" workload --rate "$rate" --duration "${seconds}s" --seed "$RANDOM" --accounts "${ACCOUNTS:-100000}" >"$dir/workload"
read -ra flags <<<"${DEVNET:-}"
"$calltree" devnet --workload "$dir/workload" --dir "$dir/net" --direct "${flags[@]}" >"$dir/devnet.log" 2>&1 &
devnet=$!
until grep -q "are ready" "$dir/devnet.log"; do kill -0 "$devnet" && sleep 0.2; done
start_mirrors
began=$SECONDS
for member in "${members[@]}"; do
	until grep -qs "up to date" "$dir/$member.log"; do sleep 0.2; done
done
echo "The mirrors had the first state after $((SECONDS - began)) s."

mapfile -t validators < <(pgrep -P "$devnet")
mirrors_before=$(ticks "${mirrors[@]}")
start=$(($(date +%s) + 8))
"$calltree" bench --workload "$dir/workload" --network "$dir/net" --start "$(date -ud "@$start" +%FT%TZ)" --json >"$dir/report" 2>"$dir/bench.log" &
bench=$!
sleep 8
if [ "${FAULTS:-}" ]; then
	"$calltree" devnet lie cash 5 mislead
	"$calltree" devnet lie cash 6 mislead
	for fault in "rotate title 1" "wipe title 2" "recover title" "kill fx all" "recover fx" "rotate cash 0"; do
		read -ra words <<<"$fault"
		"$calltree" devnet "${words[@]}"
		sleep 2
		disown "${mirrors[@]}"
		kill -KILL "${mirrors[@]}"
		start_mirrors
	done
	sleep 2
	kill -QUIT "$database"
	wait "$database" || true
	start_database
	wait "$bench" || cat "$dir/bench.log"
	"$calltree" devnet recover cash
else
	before=$(ticks "${validators[@]}")
	lags="extract(epoch FROM now() - min(shown_to)), extract(epoch FROM now() - min(time))"
	sleep 1
	while (($(date +%s) < start + seconds)); do
		[ ${#members[@]} = 0 ] || sql -c "SELECT $lags FROM ${members[0]}.ledgers"
		sleep 0.1
	done >"$dir/lags"
	echo "Lag: $(spread 1 <"$dir/lags"); of the last block read: $(spread 2 <"$dir/lags")"
	spent=$(($(ticks "${validators[@]}") - before)) mirrored=$(($(ticks "${mirrors[@]}") - mirrors_before))
	echo "CPU for a deal: validators $((spent * 10000 / rate / seconds)) µs, mirrors $((mirrored * 10000 / rate / seconds)) µs"
	wait "$bench" || cat "$dir/bench.log"
fi
jq -c '{committed, p50_ms, p99_ms, calls: (.calls | map_values(.committed))}' "$dir/report"

for ledger in cash customs fx insurance pool title; do
	echo -n "$ledger $(($(du -sb "$dir/net/validators/$ledger-v3/data/archive" | cut -f1) / rate / seconds)) " >&2
	"$calltree" export "$ledger" --as auditor 2>/dev/null
done | jq -r '[.key, (.value | tojson)] | @csv' >"$dir/state"
echo "bytes of history for a deal" >&2
sql -c "CREATE TABLE state (key text COLLATE \"C\", value jsonb)" -c "\\copy state FROM '$dir/state' CSV"
[ ${#mirrors[@]} = 0 ] || kill "${mirrors[@]}"
for member in "${members[@]:0:2}"; do
	"$calltree" mirror --postgres postgres:// --as "$member" --schema "$member" --once 2>>"$dir/$member.log"
	PGOPTIONS="-c search_path=$member,public" sql -v member="$member" <<'SQL' | tee "$dir/verdict"
WITH mirrored AS (SELECT key, value FROM records UNION ALL SELECT key, to_jsonb(balance) FROM balances),
parts AS (SELECT deal, xmin::text AS tx FROM deals UNION SELECT deal, xmin::text FROM events UNION SELECT deal, xmin::text FROM postings),
steps AS (SELECT balance - amount - lag(balance) OVER (PARTITION BY key ORDER BY height, position) AS gap FROM postings)
SELECT format('%s: %s deals; torn %s, gaps %s, wrong %s, missing %s', :'member', (SELECT count(*) FROM deals),
	(SELECT count(*) - count(DISTINCT deal) FROM parts), (SELECT count(*) FROM steps WHERE gap <> 0),
	(SELECT count(*) FROM (TABLE mirrored EXCEPT TABLE state) w),
	(SELECT count(*) FROM (TABLE state EXCEPT TABLE mirrored) m WHERE :'member' = 'auditor' OR key LIKE '%/balance/' || :'member' || ':%'))
SQL
	grep -q "torn 0, gaps 0, wrong 0, missing 0" "$dir/verdict"
done
