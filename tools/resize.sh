#!/usr/bin/env bash
# Takes cash from 7 seats to 13 and then to 4 under load, once on each engine. It fails unless the audit passes, no deal is refused
# or left unknown, and a receipt from each of the 16 epochs verifies in Go and in TypeScript. It needs `make build`, and npm.
#
#   tools/resize.sh RATE DURATION [BENCH FLAGS...]
#
# ENGINES names the runs. On a small machine, `--seats 7,4,4,4,4,4` makes the other ledgers cheaper.
set -euo pipefail
cd "$(dirname "$0")/.."
scratch=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -rf "$scratch"' EXIT
export XDG_CACHE_HOME=$scratch
make -s sdk/typescript/node_modules
npm --silent --prefix sdk/typescript run build

for engine in ${ENGINES:-simplex comet}; do
  net=$scratch/$engine
  bin/calltree bench --name resize:cash --engine "$engine" --dir "$net" --rate "$1" --duration "$2" "${@:3}" --json \
    >"$scratch/report.json" || { cat "$scratch/report.json"; exit 1; }
  python3 - "$engine" "$scratch/report.json" <<'END'
import json, sys
run = json.load(open(sys.argv[2]))
print(f"{sys.argv[1]}: the audit passed, with {run['refused']} of {run['count']} deals refused and {run['unknown']} unknown.",
      f"p99 was {run['p99_ms']} ms, and the longest pause {max(phase['pause_ms'] for phase in run['phases'])} ms.")
sys.exit(run["refused"] + run["unknown"] > 0)
END

  # The four that are left serve the history of every epoch.
  bin/calltree devnet --dir "$net" --direct >/dev/null &
  bin/calltree health --network "$net" --wait 5m >/dev/null
  bin/calltree events cash --network "$net" --as auditor --everyone --receipts |
    node sdk/typescript/dist/test/epochs.js "$net/genesis.pb" >"$scratch/receipts.jsonl"
  bin/calltree verify "$scratch/receipts.jsonl" --any-outcome --trust "$net/genesis.pb" >/dev/null
  bin/calltree verify "$scratch/receipts.jsonl" --any-outcome --network "$net" >/dev/null
  epochs=$(wc -l <"$scratch/receipts.jsonl")
  echo "$engine: a receipt from each of $epochs epochs verifies in TypeScript and in Go."
  [ "$epochs" -ge 16 ]
  kill $! && wait
  rm -rf "$net"
done
