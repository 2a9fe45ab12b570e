#!/usr/bin/env bash
# Runs the standard mix ROUNDS times each with and without shipping, in turn. With OBSERVERS=1 the second kind of run also has an
# observer on each ledger, which is then the shipper. The median p99 may rise by 5% at most. This needs a quiet machine.
source "$(dirname "$0")/load.inc"

# p99 [FLAGS...]
p99() {
  "$calltree" bench --workload workload.jsonl "${shape[@]}" --json "$@" >report 2>said || fault "a run failed: $(tail -n 5 said)" >&2
  python3 -c 'import json; print(json.load(open("report"))["p99_ms"])'
}
for ((round = 0; round < ${ROUNDS:-3}; round++)); do
  make_workload
  p99 >>without
  p99 --observers "$observers" --backup storage >>with
  rm -r storage
done
python3 - <<'END' || fault "p99 has risen by more than 5%"
from statistics import median
runs = {kind: sorted(map(float, open(kind))) for kind in ("without", "with")}
ratio = median(runs["with"]) / median(runs["without"])
print(f"p99 in ms: {runs}, and the ratio of the medians is {ratio:.3f}")
exit(ratio > 1.05)
END
