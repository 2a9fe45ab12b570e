# For the scripts about ledgers that start with no witness. It follows cuts.inc.

# await_no_witness FOLDER... returns once those validators have waited in vain. It is a fault if they go on instead.
await_no_witness() {
  local until=$((SECONDS + 60))
  for v; do
    until [ -f "$v/data/unwitnessed" ]; do
      ((SECONDS < until)) || fault "$v has not waited for a witness: $(tail -n 1 "$v.log")"
      sleep 0.5
    done
  done
}

# vouch_for FOLDER... then gives their operators' word, and starts them again.
vouch_for() {
  await_no_witness "$@"
  crash "$@"
  for v; do step validator mark-latest "$v"; done
  start "$@"
}
