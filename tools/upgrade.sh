#!/usr/bin/env bash
# Upgrades a consortium from the release before under load, once on each engine. It fails unless the audit passes, no deal is
# refused or left unknown, and no ledger goes a second without applying one. It needs `make build`, and the git history.
#
#   tools/upgrade.sh RATE DURATION [BENCH FLAGS...]
#
# The ledgers switch an eighth of the duration apart. ENGINES names the runs, and EARLIER may name a binary that is built already.
# PAUSE_MS changes the longest pause, for a machine that is too crowded for times to mean anything.
set -euo pipefail
cd "$(dirname "$0")/.."
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT

for engine in ${ENGINES:-simplex comet}; do
  bin/calltree bench --name upgrade --from "${EARLIER:=$(tools/earlier.sh "$scratch")}" --engine "$engine" \
    --rate "$1" --duration "$2" "${@:3}" --json >"$scratch/report.json" || { cat "$scratch/report.json"; exit 1; }
  python3 - "$engine" "$scratch/report.json" "${PAUSE_MS:-1000}" <<'END'
import json, sys
run = json.load(open(sys.argv[2]))
worst = max(run["phases"], key=lambda phase: phase["pause_ms"])
print(f"{sys.argv[1]}: the audit passed, with {run['refused']} of {run['count']} deals refused and {run['unknown']} unknown.",
      f"p99 was {run['p99_ms']} ms, and the longest pause {worst['pause_ms']} ms, after {worst['faults']}. Seed {run['seed']}.")
sys.exit(run["refused"] + run["unknown"] > 0 or worst["pause_ms"] > float(sys.argv[3]))
END
done
