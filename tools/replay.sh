#!/usr/bin/env bash
# Measures the ceiling of one ledger on eight cores. Run it in the root of any checkout, even of one that has no replay.
#
#   tools/replay.sh record    builds the benchmark, and records each load with a fresh seed, in bin/recordings
#   tools/replay.sh play      replays them, with any further arguments
set -euo pipefail
own=$(realpath "$(dirname "$0")/..")
recordings=bin/recordings
declare -A loads=(
	[standard]="-ledgers cash,title" [hot-account]="-ledgers cash,title" [script]="-ledgers cash -rate 10000 -seconds 1"
	[chains]="-ledgers cash -rate 60000" [dry]="-ledgers cash -rate 60000" [counters]="-ledgers cash -rate 60000"
)

record() {
	if [[ ! -d internal/scenario/replay ]]; then
		cp -r "$own"/internal/scenario/{replay,inmemory} internal/scenario/
		printf 'package main\nfunc (*player) lendThreads() {}\nfunc (*player) count(any) {}\n' >internal/scenario/replay/threads.go
	fi
	go build -pgo=cmd/calltree/default.pgo -o bin/replay ./internal/scenario/replay
	rm -rf $recordings && mkdir $recordings
	for load in "${!loads[@]}"; do
		echo "-dir $recordings/$load -load $load ${loads[$load]}"
	done | xargs -P 3 -L 1 bin/replay record
}

play() {
	for blocks in "$recordings"/*/*.blocks; do
		echo -n "$(basename "$(dirname "$blocks")"): "
		taskset -c 0-7 bin/replay play -dir "$(dirname "$blocks")" -ledger "$(basename "$blocks" .blocks)" "$@"
	done
}

case ${1:-} in
record | play) "$@" ;;
*) echo "usage: $0 record | play [FLAGS]" >&2 && exit 2 ;;
esac
