#!/usr/bin/env bash
# Four operators took backups while their validators were stopped for maintenance. The ledger went on, and then lost every folder.
# The runbook must give a signed cut. With CONTROL=1 only three of the files are given.
SEATS=7
CALLTREE=${1:+$(realpath "$1")}
source "$(dirname "$0")/cuts.inc"
found a
for v in a0 a1 a2 a3; do
  kill "${pid[$v]}" && wait "${pid[$v]}"
  run validator backup $v $v.tar.gz
  start $v
done
run health --as auditor --wait 60s
await_shipment a
storage_fails
run call a/t.go '{"path": []}' --as bob --id lost
crash $(folders a)
wipe $(folders a)
storage_returns
sources="--from storage $(printf -- '--from a%d.tar.gz ' 0 1 2)"
[ -n "${CONTROL:-}" ] || sources+=" --from a3.tar.gz"
says recover a0 $sources && give_up "no cut is needed"
failed=0
for round in 1 2; do for v in $(folders a); do says recover $v $sources --cut a.cut || ((++failed)); done; done
tail -n 6 out
grep -q 'It has 4 of the 4' out ||
  fault "the cut lacks signatures ($failed of 14 runs exit with an error)"
echo ok
