# What the scripts share that run Harbourline's standard mix while every ledger ships its backup.
# RATE, DURATION (in seconds), ACCOUNTS, SEATS, ENGINE and OBSERVERS set the run, and CALLTREE names a program that has been built.
source "$(dirname "${BASH_SOURCE[0]}")/devnet.inc"
if [[ ${CALLTREE:-} ]]; then must cp "$CALLTREE" "$calltree"; else must go build -o "$calltree" ./cmd/calltree; fi
cd "$work" || exit 2
export CALLTREE_NETWORK=$work/net XDG_CACHE_HOME=$work/cache XDG_CONFIG_HOME=$work/config
rate=${RATE:-50} duration=${DURATION:-60} seats=${SEATS:-7} observers=${OBSERVERS:-0}
shape=(--seats "$seats" --engine "${ENGINE:-simplex}")
shipper=v$((seats - 1))
((observers == 0)) || shipper=o0

fault() {
  echo "FAULT: $*"
  exit 1
}

# make_workload [FLAGS...]
make_workload() {
  "$calltree" workload --rate "$rate" --duration "${duration}s" --accounts "${ACCOUNTS:-100000}" --seed "${SEED:-$RANDOM}" "$@" \
    >workload.jsonl || give_up "no workload was made"
}

start_network() {
  "$calltree" devnet --dir net --direct --workload workload.jsonl "${shape[@]}" --observers "$observers" --backup storage >log 2>&1 &
  until grep -qs 'are ready' log; do
    kill -0 $! 2>/dev/null || give_up "the devnet said: $(tail -n 1 log)"
    sleep 0.2
  done
}

start_load() {
  "$calltree" bench --network net --workload workload.jsonl >report 2>&1 &
  load=$!
}

audit() {
  wait $load || fault "the audit failed: $(tail -n 20 report)"
  grep -v "in flight$" report
}

# metric VALIDATOR NAME prints the whole part of a value.
metric() {
  local admin=$(sed -n "s/^admin_listen = '\(.*\)'/\1/p" "net/validators/$1/validator.toml")
  curl -s --noproxy '*' "http://$admin/metrics" | awk -v name="calltree_$2{" 'index($1, name) == 1 {printf "%d", $2}'
}

# await SECONDS COMMAND... returns once the command succeeds, and fails if it has not by then.
await() {
  local until=$((SECONDS + $1))
  until "${@:2}"; do
    ((SECONDS < until)) || return 1
    sleep 0.5
  done
}

has_shipped() { (($(metric "$1" backup_height) + 0 > 0)); }
