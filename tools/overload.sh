#!/usr/bin/env bash
# overload.sh PEAK [CHECK...]   Checks on real processes that deals stay on time when too much is asked. It exits 1 if a check fails.
# PEAK is the highest --rate at which `calltree bench` has a p99 under 1 s on this machine. The checks, all by default, are
#   twice, five-times                  that many times the peak for 20 s, with no retries
#   twice-retried, five-times-retried  the same, with retries
#   shrunk                             at 80% of the peak, the validators lose half of their cores for 30 s
#   away                               a root has no quorum for two minutes
#   statuses                           ten status queries for each deal
#   flood                              one member sends five times the peak
# All of them take about ten minutes, and need jq and idle cores. CALLTREE names the binary.
set -u
peak=${1:?give the peak, in deals a second} calltree=${CALLTREE:-bin/calltree} work=$(mktemp -d)
shift
trap 'rm -rf "$work"' EXIT

bench() { "$calltree" bench --history "$work/history" "$@" >"$work/out" 2>&1 || { tail "$work/out"; exit 2; }; }

# figure EXPRESSION works on the calls of the last run. Times are in seconds from its start.
figure() {
  jq -rs 'def p99: sort | .[length * 0.99 | floor] | floor;
    def latency: if .outcome == "refused" then 1e9 else (.applied_ms // .saved_ms) - .at_ms end;
    def due($from; $to): map(select(.at_ms >= 1000 * $from and .at_ms < 1000 * $to));
    def taken($from; $to): map(select(.started_ms >= 1000 * $from and .started_ms < 1000 * $to) | .applied_ms - .started_ms) |
      "\(length / ($to - $from) | floor) \(100 * (map(select(. <= 1000)) | length) / length | floor)";
    def refusing($from): map(select(.code == "overloaded") | .at_ms - 1000 * $from) + [0] | max | floor;
    map(select(.saved_ms)) | '"$1" "$work/history"
}

surge() {
  bench --name "$1" --rate "$peak" --duration 40s --patience "$2"
  local rate timely before after
  read -r rate timely < <(figure 'taken(10; 30)')
  before=$(figure 'due(3; 9) | map(latency) | p99') after=$(figure 'due(33; 39) | map(latency) | p99')
  echo "$rate commits a second, $timely% within 1 s of their attempts; p99 was $before ms before, and $after ms from 3 s afterwards;" \
    "refusals outlasted the surge by $(figure 'refusing(30)') ms"
  ((rate * 100 >= peak * 80 && timely >= 95)) && [[ $2 != 0 || $((2 * after)) -le $((3 * before)) ]]
}

shrunk() {
  local all some driver pid rate timely after
  all=$(taskset -cp $$ | sed 's/.* //')
  some=$(jq -rn --arg all "$all" '[$all / "," | .[] / "-" | range(.[0] | tonumber; .[-1] | tonumber + 1)] | .[:(length + 1) / 2 | floor] | join(",")')
  "$calltree" bench --history "$work/history" --rate $((peak * 4 / 5)) --duration 50s --patience 0 >"$work/out" 2>&1 &
  driver=$!
  for step in "10 $some" "40 $all"; do
    until grep -q "^ *${step% *} s:" "$work/out" || ! kill -0 $driver 2>/dev/null; do sleep 0.1; done
    for pid in $(pgrep -P $driver); do taskset -acp "${step#* }" "$pid" >/dev/null; done
  done
  wait $driver || { tail "$work/out"; exit 2; }
  read -r rate timely < <(figure 'taken(25; 40)')
  after=$(figure 'due(45; 49) | map(latency) | p99')
  echo "from 15 s after the loss, $rate commits a second, $timely% within 1 s of their attempts; p99 was $after ms from 5 s after its end;" \
    "refusals outlasted it by $(figure 'refusing(40)') ms"
  ((rate * 5 >= peak && timely >= 95 && after < 1000))
}

away() {
  local mix=(--name away:title --rate $((peak / 2))) early late during after
  bench "${mix[@]}"
  read -r early late < <(figure '. as $all | [40000, 125000 | . as $ms | $all | map(select(.at_ms < $ms and .saved_ms > $ms)) | length] | @tsv')
  "$calltree" workload "${mix[@]}" | jq -r 'select(.call == "fx/desk.remit") | "{\"id\":\"\(.id)\","' >"$work/bystanders"
  grep -Ff "$work/bystanders" "$work/history" >"$work/theirs" && mv "$work/theirs" "$work/history"
  during=$(figure 'due(10; 130) | map(latency) | p99') after=$(figure 'due(130; 149) | map(latency) | p99')
  echo "the client kept $early calls after 30 s and $late after 115 s; bystanders' p99 was $during ms, and $after ms after the return"
  ((late * 10 <= early * 11 && during < 1000 && after < 1000))
}

statuses() {
  local p99=() each
  for each in 0 10; do
    bench --rate $((peak / 2)) --duration 30s --statuses $each
    p99+=("$(figure 'due(5; 29) | map(latency) | p99')")
  done
  echo "p99 went from ${p99[0]} to ${p99[1]} ms;$(sed -n 's/^Statuses */ /p' "$work/out")"
  ((p99[1] * 10 <= p99[0] * 12))
}

flood() {
  bench --name flood --rate $((peak / 2)) --duration 30s --json
  tail -n 1 "$work/out" | jq -er '.others_deals | "the others had a p99 of \(.p99_ms) ms, and \(.refused) refusals",
    (.refused == 0 and .p99_ms < 1000)' | head -n 1
  return "${PIPESTATUS[1]}"
}

(($#)) || set -- twice five-times twice-retried five-times-retried shrunk away statuses flood
failed=0
for check; do
  printf '%s: ' "$check"
  case $check in
  twice | five-times) surge "$check" 0 ;;
  twice-retried | five-times-retried) surge "${check%-retried}" 10s ;;
  shrunk | away | statuses | flood) $check ;;
  *) echo "there is no such check" && exit 2 ;;
  esac || { echo "  FAILED" && failed=1; }
done
exit $failed
