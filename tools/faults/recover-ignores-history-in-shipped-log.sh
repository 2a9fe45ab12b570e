#!/usr/bin/env bash
# After a clean stop every validator loses archive/, which may be a disk of its own. The shipped backup is whole: it has a checkpoint
# and every block since. `recover` must bring the history back. CONTROL=1: they lose their whole folders, which is more.
SEATS=${SEATS:-4} CALLTREE=${1:-${CALLTREE:-}}
source "$(dirname "$0")/cuts.inc"

found a
await_shipment a
for i in {1..20}; do run call a/t.fund --as bob --id "PAY-$i"; done
sleep 15 # Each validator writes a checkpoint.
for v in $(folders a); do kill "${pid[$v]}"; done
for v in $(folders a); do wait "${pid[$v]}"; done
for v in $(folders a); do rm -r "$v"/data/archive/*; done
[ -z "${CONTROL:-}" ] || wipe $(folders a)

for v in $(folders a); do
  says recover "$v" --from storage --trust a0/public.json && continue
  echo "$v: $(grep -m 1 DAMAGED out)"
  step recover "$v" --from storage --trust a0/public.json --accept-damage
done
start $(folders a)
says health --as auditor --wait 15s
says events a --as bob --json
(($(grep -c '"id":"PAY-' out) == 20)) || fault "the backup has every block, and the history has not come back: $(tail -n 1 out)"
echo "ok: all 20 payments are in the history"
