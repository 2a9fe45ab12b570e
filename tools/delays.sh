#!/usr/bin/env bash
# Runs Go tests once under each delay that a slow machine may cause. A test that waits for facts passes under all of them.
#
#   tools/delays.sh [GO TEST ARGUMENTS...]     for example: ./internal/validator -run TestDamagedStateIsRebuilt
#
# DELAYS chooses among these:
#
#   starts   One start of a validator in four comes up to 2 s late.
#   history  What a validator says about its history is lost in its first 2 s.
#   linger   A test of internal/validator waits 20 s after its first call and before its first stop, while its ledger runs.
#   pauses   The test's process is stopped about once a second, for up to 1.5 s.
#   date     The date is DAYS ahead, or 400.
#
# All but the pauses are compiled in, also into the programs that a test builds. No file of the project is changed.
set -euo pipefail

if [[ ${1:-} == --pausing ]]; then
  "${@:2}" &
  while sleep 1 && kill -STOP $! 2>/dev/null; do
    sleep "$((RANDOM % 1500))e-3"
    kill -CONT $! 2>/dev/null || true
  done
  wait $!
  exit
fi

self=$(realpath "$0")
cd "$(dirname "$self")/.."
scratch=$(mktemp -d)
trap 'rm -r "$scratch"' EXIT

# insert FILE LINE CODE puts code after the one line that begins so, in the overlay's copy of the file.
insert() {
  local copy=$scratch/$delay/${1//\//_}
  [[ -e $copy ]] || { cp "$1" "$copy" && replaced+=("\"$(realpath "$1")\": \"$copy\""); }
  awk -v line="$2" -v code="$3" '{print} index($0, line) == 1 {print code; found++} END {exit found != 1}' "$copy" >"$scratch/edited" ||
    { echo "$1 does not have the line \"$2\" once: point the delay '$delay' at its successor" >&2 && exit 2; }
  mv -f "$scratch/edited" "$copy"
}

status=0
for delay in ${DELAYS:-starts history linger pauses date}; do
  mkdir "$scratch/$delay"
  replaced=() flags=()
  case $delay in
  starts)
    insert internal/validator/node.go 'func Run(' \
      'if drawn := time.Duration(time.Now().UnixMicro() % 8000); drawn < 2000 { time.Sleep(drawn * time.Millisecond) }'
    ;;
  history)
    code='began := time.Now(); n.sendAll = func(all ...mesh.Message) { for _, m := range all {'
    code+=' if m.Channel != mesh.Archive || time.Since(began) > 2*time.Second { n.mesh.SendAll(m) } } }'
    insert internal/validator/node.go '	n.network, n.sendAll = ' "$code"
    ;;
  linger)
    tests=internal/validator/cluster_test.go
    insert $tests 'type cluster struct' 'called, stopped sync.Once'
    insert $tests 'func (c *cluster) add(' 'defer c.called.Do(func() { time.Sleep(20 * time.Second) })'
    insert $tests 'func (c *cluster) stop(' 'c.linger()'
    insert internal/validator/recovery_test.go 'func (c *cluster) stopTogether(' 'c.linger()'
    echo 'func (c *cluster) linger() { c.stopped.Do(func() { time.Sleep(20 * time.Second) }) }' >>"$scratch/$delay/${tests//\//_}"
    sed -i 's/^\tpatience   = /&2 * /' "$scratch/$delay/${tests//\//_}"
    ;;
  pauses) flags=(-exec "$self --pausing") ;;
  date) insert "$(go env GOROOT)/src/time/time.go" '	mono -= startNano' "sec += ${DAYS:-400} * 86400" ;;
  *) echo "There is no delay '$delay'." >&2 && exit 2 ;;
  esac
  (IFS=, && echo "{\"Replace\": {${replaced[*]}}}") >"$scratch/$delay.json"
  echo "==== $delay"
  GOFLAGS="${GOFLAGS:-} -overlay=$scratch/$delay.json" go test -count 1 -vet off -timeout 2h "${flags[@]}" "$@" || status=1
done
exit $status
