#!/usr/bin/env bash
# Two of seven validators are down for longer than the others keep blocks. Three others then lose their folders. recovery.md says that
# those "catch up once four of the others answer", but only two seats have a recent checkpoint, and a snapshot takes three. The backup
# is complete, so everyone runs `recover`. It succeeds for four, which means "nothing is lost. Start all seven". But it says that each
# laggard "has all its data", and gives it nothing, so the ledger stays down. CONTROL=1: the two were down only briefly.
SETTING='block_log_mib = 1'
source "$(dirname "$0")/operators.inc"
found a
await_shipment a
[ -n "${CONTROL:-}" ] || stop a2 a3
prune a0 a1
run call a/t.fund '{}' --as bob --id pay
[ -z "${CONTROL:-}" ] || stop a2 a3
crash a4 a5 a6
wipe a4 a5 a6
serves() { says health --as auditor --wait "$1"; cp out health; says call a/t.go '{"path": []}' --as bob --timeout 5s; }
start a2 a3 a4 a5 a6
serves 40s && { echo "ok: they have caught up by themselves"; exit 0; }
stop $(folders a)
succeeded=0
for v in $(folders a); do says recover $v --from storage --trust a0/public.json && succeeded=$((succeeded + 1)); cp out $v.recovered; done
((succeeded >= 4)) || { echo "ok: recover says that a cut is needed"; exit 0; }
start $(folders a)
serves 60s && { echo "ok: recover has brought the ledger back"; exit 0; }
cat health
fault "recover succeeded for $succeeded, and said \"$(grep '^a3 ' a3.recovered)\", but the ledger is still down: $(grep 'a3 \|quorum' health)"
