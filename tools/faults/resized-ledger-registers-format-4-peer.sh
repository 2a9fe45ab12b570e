#!/usr/bin/env bash
# A ledger in format 4 could not follow a peer of another size than seven. So no plan may found a ledger in a format that does not run.
source "$(dirname "$0")/unfit.inc"

for member in auditor bob; do run member init $member net; done
plan b --ledger-genesis b.pb >ledger.toml
for format in 4 5; do
  { cat ledger.toml && echo "format = $format"; } >join.toml
  { echo 'name = "t"' && cat join.toml; } >plan.toml
  for way in "--joining join.toml" plan.toml; do
    says genesis assemble $way b.pb && fault "genesis assemble $way has founded a ledger in format $format"
    grep -q "takes no calls in format $format" out || give_up "$(cat out)"
  done
done
echo "ok: no new ledger begins in format 4 or 5"
