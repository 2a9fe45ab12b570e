#!/usr/bin/env bash
# Drives Harbourline on the machines of machines.sh, cuts the power to some of them under load, and audits the run.
#
#   tools/machines.sh with /tmp/machines 6 2 4G tools/power-loss.sh RESULTS VICTIMS OFF ON [WORKLOAD FLAGS...]
#
# VICTIMS, such as 0 or 0,1,2, lose power OFF seconds into the load and are started again at ON seconds. The new folder
# RESULTS gets the history, the final state, the validators' logs, and `samples` of their memory and disk every 10 s.
set -euo pipefail

: "${MACHINES:?power-loss.sh runs within 'machines.sh with'}"
tools=$(realpath "$(dirname "$0")")
PATH=$tools:$tools/../bin:$PATH
results=${1:?usage: power-loss.sh RESULTS VICTIMS OFF ON [WORKLOAD FLAGS...]} off=$3 on=$4 workload=("${@:5}")
IFS=, read -ra victims <<<"$2"
mapfile -t addresses < <(machines.sh addresses)
machines=("${!addresses[@]}")

start() {
  local machine starting=()
  for machine; do
    machines.sh on "$machine" consortium.sh start host &
    starting+=($!)
  done
  for machine in "${starting[@]}"; do wait "$machine"; done
}

# at SECONDS FAULT waits until that far into the load, and notes the fault for the report.
at() {
  sleep "$(jq --null-input "[$began + $1 - now, 0] | max")"
  echo "{\"at_ms\":$(($1 * 1000)),\"fault\":\"$2\",\"external\":true}" >>faults.jsonl
}

keep_logs() {
  local log
  for log in "$MACHINES"/*/host/*/log; do cp "$log" "logs/$(basename "$(dirname "$log")")"; done
}

mkdir "$results" "$results/logs"
cd "$results"
consortium.sh found net <(calltree workload "${workload[@]}") "${addresses[@]}"
lead_seconds=$((SECONDS + 5)) # The driver goes through the workload once before it begins, as that step did.
for machine in "${machines[@]}"; do
  mv "net/$machine" "$MACHINES/$machine/host"
  chown -R --reference "$MACHINES/$machine" "$MACHINES/$machine/host"
done
start "${machines[@]}"
trap keep_logs EXIT
calltree health --network net/driver --as auditor --wait 10m

began=$((EPOCHSECONDS + lead_seconds))
calltree bench "${workload[@]}" --network net/driver --share 1/1 --start "$(date -Is -d @$began)" --history history.jsonl &
bench=$!
while sleep 10; do
  for machine in "${machines[@]}"; do consortium.sh sample "$MACHINES/$machine/host" || true; done
done >samples &

at "$off" kill
machines.sh power-off "${victims[@]}"
at "$on" recover
machines.sh power-on "${victims[@]}"
start "${victims[@]}"
wait $bench
calltree audit "${workload[@]}" --network net/driver --state state.jsonl --timeline history.jsonl faults.jsonl
