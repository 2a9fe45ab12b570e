#!/usr/bin/env bash
# Runs the packages that have goroutines under the race detector. A test that fails there fails the run, and so does any
# report, even one from a child process. Reports are long, so the two accesses of each are shown again at the end.
# Give in_virtual_time, parts or whole_validators to run only that lane.
set -euo pipefail
cd "$(dirname "$0")/.."

scratch=$(mktemp -d)
trap 'rm -r "$scratch"' EXIT
mkdir "$scratch/reports"
export GORACE="log_path=$scratch/reports/race atexit_sleep_ms=0"

engines=(./internal/order/comet ./internal/order/simplex)
trees=(./client ./internal/budget ./internal/thread ./internal/ops ./internal/validator)
commands='TestCoSigningThroughTheInbox|TestGoverningSeveralLedgers|TestAPayeeKeepsItsBooks'

mapfile -t timed < <(grep -rl --include='*_test.go' --exclude-dir=blockpath 'synctest\.Test' "${trees[@]}" | xargs dirname | sort -u)
timed+=("${engines[@]}")
timers=$(find "${timed[@]}" -maxdepth 1 -name '*_test.go' -exec cat {} + |
  awk -F'[ ()]' '/^func / {name = $2} /synctest\.Test|RunUndisturbed/ {print "^" name "$"}' | paste -sd'|' -)

race() { go test -race -count 1 -timeout 30m "$@"; }

# The timers of package synctest share one context of the detector, which can crash if two threads use it at once
# (golang/go#78156). So the tests that use that package get one thread, and all others get many.
in_virtual_time() { race -cpu 1 -run "$timers" "${timed[@]}"; }

parts() {
  local packages status=0
  mapfile -t packages < <(go list "${trees[@]/%//...}" "${engines[@]}" | grep -v '/blockpath$\|/internal/validator$')
  race -parallel 16 -skip "$timers" "${packages[@]}" || status=1
  race -run ThreadsChange ./internal/ledger ./internal/scenario/inmemory || status=1
  race ./internal/scenario/replay || status=1
  race ./cli -run "$commands" || status=1
  return $status
}

# alone BINARY TEST prints the test's output in one piece, and only if it fails.
alone() {
  local output
  output=$("$1" -test.timeout 20m -test.run "^$2\$" 2>&1) && echo "ok   $2 ${SECONDS}s" && return
  printf '%s\n' "$output" "FAIL $2 ${SECONDS}s" | flock "$1" cat
  return 1
}
export -f alone

# Each of these tests runs a whole ledger. In one process they would wait for the detector's locks and for changes to its
# memory map, and take several times as long. So each gets a process of its own.
whole_validators() {
  local binary=$scratch/validator.test
  go test -race -c -o "$binary" ./internal/validator
  cd internal/validator
  "$binary" -test.list '^(Test|Fuzz|Example)' | grep -Ev "$timers" | GOMAXPROCS=8 xargs -P 10 -n 1 bash -c 'alone "$@"' - "$binary"
}

lanes=() status=0
for lane in ${*:-in_virtual_time parts whole_validators}; do
  $lane &
  lanes+=($!)
done
for lane in "${lanes[@]}"; do wait "$lane" || status=1; done

grep -rh '' "$scratch/reports" || exit $status
grep -rhE -A8 ' at 0x[0-9a-f]+ by ' "$scratch/reports"
exit 1
