#!/usr/bin/env bash
# Under the binary of e06120f6 ($2), a ledger is cut, and its machines are put back to images from after that. They start on this
# release. No certificate of that format can stop them, so the switch must not be approved beside their backup's later payments.
# CONTROL=1: they are not put back.
SEATS=${SEATS:-4} CALLTREE=${1:-${CALLTREE:-}} EARLIER=${2:-${EARLIER:-}}
source "$(dirname "$0")/cuts.inc"
[ -x "$EARLIER" ] || give_up "there is no earlier release"

present=$calltree calltree=$EARLIER
found a
all=($(folders a))
await_shipment a
crash "${all[@]}"
wipe "${all[@]}"
run recover "${all[@]}" --cut a.cut
start "${all[@]}"
run accept a.cut
run health --as auditor --wait 60s
await_shipment a
crash "${all[@]}"
mkdir images && cp -a "${all[@]}" images
start "${all[@]}"
for i in {1..20}; do run call a/t.fund --as bob --id "PAY-$i" --timeout 60s; done
await_shipment a
crash "${all[@]}"
[ -n "${CONTROL:-}" ] || { rm -r "${all[@]}" && mv images/* .; }

calltree=$present
start "${all[@]}"
for _ in {1..60}; do says propose format a --as auditor --out switch && break; sleep 1; done
[ -f switch ] || give_up "the switch cannot be proposed: $(tail -n 1 out)"
sleep 5
for v in "${all[@]}"; do
  if says approve switch --validator "$v"; then
    [ -n "${CONTROL:-}" ] || fault "$v has approved the switch of a ledger that has lost 20 payments"
  else
    [ -z "${CONTROL:-}" ] && grep -q 'the backup of a0' out || fault "$v refuses a sound ledger, or for another cause: $(tail -n 1 out)"
  fi
done
echo "ok: $(tail -n 1 out)"
