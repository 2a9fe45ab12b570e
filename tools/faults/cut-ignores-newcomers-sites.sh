#!/usr/bin/env bash
# Each of four seats has its own site. A cut gives a3's seat to a newcomer of that name, whose public file puts it in a0's site.
# `health` must warn that the loss of that site would stop the ledger. CONTROL=1: the newcomer is seated by a rotation.
SEATS=4 CALLTREE=${1:-${CALLTREE:-}}
source "$(dirname "$0")/cuts.inc"

found a
decree site a0=north a1=east a2=south a3=west
await_shipment a
new_validator newcomer a --name a3 --site north
if [ -n "${CONTROL:-}" ]; then
  decree rotation 3 newcomer/public.json
  start newcomer
  until grep -q 'keys have been erased' a3.log; do
    ((SECONDS < 150)) || give_up "the seat did not change hands"
    sleep 1
  done
else
  crash $(folders a)
  step recover a0 a1 a2 --cut a.cut --seat 3=newcomer/public.json
  start a0 a1 a2 newcomer
  step accept a.cut --none && confirm
fi
step health --as auditor --wait 60s
grep -q north out || fault "two seats of four are in one site, and health has no warning"
echo "ok: $(grep north out)"
