#!/usr/bin/env bash
# With archive_mib, history was deleted whether or not it had been shipped. An outage of the storage then left a hole in the history
# that the backup keeps for good, while `health` had no warning and the shipper's own `recover --dry-run` passed.
# The two changes of scheme only bring on the two checkpoints that any ledger ships in time, after which the old log is deleted.
# CONTROL=1: the storage has no outage.
SEATS=4
source "$(dirname "$0")/operators.inc"

found a
await_shipment a
stop a0 && setting a0 'archive_mib = 1' && start a0
run health --as auditor --wait 60s
fill a/t.tell 1
sleep 2
[ -n "${CONTROL:-}" ] || storage_fails
for _ in 1 2 3 4; do fill a/t.tell 1 && sleep 8; done
[ -n "${CONTROL:-}" ] || storage_returns
sleep 12
fill a/t.tell 2
epoch=0
for scheme in ed25519 bls; do
  decree scheme $scheme
  ((++epoch))
  for _ in {1..120}; do compgen -G "storage/*/*/*/state/00000$epoch-*/manifest" >/dev/null && break; sleep 0.5; done
  run health --as auditor --wait 60s
done
sleep 10
says recover a1 --from storage --trust a0/public.json --dry-run && grep -q 'history from block 1\.' out &&
  { echo "ok: the backup has all the history"; exit 0; }
grep -q 'history' out || give_up "recover failed otherwise: $(tail -n 2 out)"
cp out dry
says health --as auditor
grep -qi backup out || fault "in the backup, $(grep -m 1 -o 'its history lacks.*' dry), and health has no warning"
echo "ok: health warns of it"
