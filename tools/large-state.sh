#!/usr/bin/env bash
# Measures Harbourline with a large registry, importing it once for any number of runs.
#
#   tools/large-state.sh prepare FOLDER CARGOES         100 million take 6 minutes, and 13 GB meanwhile
#   tools/large-state.sh probe FOLDER RATE DURATION     audits the history, but not the final state
#   tools/large-state.sh whole FOLDER RATE DURATION     also audits the final state of every validator
#   tools/large-state.sh rebuild FOLDER RATE DURATION   and restarts one under load, then rebuilds it from an empty disk
#
# Each run begins in the first state. The validators of `title` share its tables by hard links, as Pebble never changes one.
set -euo pipefail

PATH=$(realpath "$(dirname "$0")")/../bin:$PATH
mode=${1:?usage: large-state.sh prepare FOLDER CARGOES, or probe|whole|rebuild FOLDER RATE DURATION}
mkdir -p "$2"
cd "$2"
lead_seconds=4 # for the drivers to get ready

stop() {
  kill "$1"
  wait "$1" || true
}

# await FILE TEXT returns when the last process started has written that.
await() {
  until grep --quiet --no-messages "$2" "$1"; do
    kill -0 $!
    sleep 0.05
  done
}

prepare() {
  echo "$1" >cargoes
  calltree devnet --dir first --workload <(calltree workload --cargoes "$1" --rate 1 --duration 1s) &>log &
  await first/seats.json title
  stop $!
  calltree validator first/validators/title-v0 2>log &
  await log '"starting"'
  stop $!
  mv first/validators/title-v0/data/state imported
  rm -rf first/state/title.jsonl first/validators/*/data
}

start() {
  local validator
  rm -rf net
  cp -a first net
  for validator in net/validators/title-v?; do
    mkdir -p "$validator/data/state"
    ln imported/*.sst "$validator/data/state"
    cp --no-clobber imported/* "$validator/data/state" || true
  done
  calltree devnet --dir net --direct >log &
  devnet=$!
  trap 'stop $devnet; rm -rf net driver.? history.? state.jsonl' EXIT
  await log 'validators are ready'
}

# admin SEAT PATH asks a validator of title.
admin() {
  curl --silent --fail "http://$(sed -n "s/^admin_listen = '\(.*\)'/\1/p" "net/validators/title-v$1/validator.toml")/$2"
}

# Two drivers share the load, since one would go on to read the whole state.
drive() {
  local began share driving=()
  began=$(date --utc --date "$lead_seconds seconds" +%FT%TZ)
  for share in 1 2; do
    calltree bench "${workload[@]}" --network net --share $share/2 --start "$began" --history history.$share &>driver.$share &
    driving+=($!)
  done
  if [[ $mode == rebuild ]]; then
    sleep $((lead_seconds + 20))
    time_return kill
    time_return wipe
  fi
  for share in "${driving[@]}"; do wait "$share" || { cat driver.? && false; }; done
  for share in {0..6}; do admin "$share" metrics; done | awk '
    /^process_resident_memory_bytes/ { if ($2 > most) most = $2 }
    /^process_cpu_seconds_total/ { cpu += $2 }
    /^calltree_block_phase_seconds_sum.*"execute"/ { executing += $2 }
    END { printf "Title       each validator: up to %d MB, %.1f CPU-s, %.1f s executing\n", most / 1e6, cpu / 7, executing / 7 }'
}

# time_return FAULT prints how long a validator takes to be ready again.
time_return() {
  calltree devnet "$1" title 6 --network net >/dev/null
  local began=$EPOCHREALTIME
  calltree devnet recover title --network net >/dev/null
  until admin 6 health >/dev/null; do
    kill -0 "$devnet"
    sleep 0.05
  done
  awk "BEGIN { printf \"Ready       %.1f s after a $1\n\", $EPOCHREALTIME - $began }"
}

if [[ $mode == prepare ]]; then
  prepare "$3"
  exit
fi
workload=(--cargoes "$(cat cargoes)" --rate "$3" --duration "$4")
start
drive
if [[ $mode == probe ]]; then
  calltree audit "${workload[@]}" history.?
else
  calltree audit "${workload[@]}" --network net --state state.jsonl history.?
fi
