#!/usr/bin/env bash
# Every validator loses its state/, and keeps the rest. The shipped backup is complete. They are started once before `recover` is run,
# as systemd would do, and each installs the state of block 0. `recover` then says that each "has all its data", gives it nothing, and
# exits 0. The ledger stays down. CONTROL=1: they are not started early, and the same commands bring the ledger back.
SEATS=4 SETTING='block_log_mib = 1'
source "$(dirname "$0")/operators.inc"
found a
await_shipment a
prune $(folders a)
await_shipment a
crash $(folders a)
for v in $(folders a); do rm -rf $v/data/state; done
[ -n "${CONTROL:-}" ] || { start $(folders a); sleep 5; stop $(folders a); }
for v in $(folders a); do says recover $v --from storage --trust a0/public.json || { echo "ok: recover says that this will not do: $(tail -n 1 out)"; exit 0; }; done
said=$(tail -n 2 out)
start $(folders a)
says health --as auditor --wait 60s && { echo "ok: the ledger is back"; exit 0; }
cat out
fault "recover said \"$said\", but the ledger is still down: $(tail -n 2 out)"
