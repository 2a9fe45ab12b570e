#!/usr/bin/env bash
# All seven validators ship backups, and stop cleanly. Six lose their disks. The seventh operator lies: it changes bob's balance from
# 100 to 1,000,000 in its own folder, and hands that in as docs/recovery.md says. The six follow the runbook. Its state beats their
# six backups, each prints the same hash and no fault, and they certify the balance and let it be spent.
# LOST=4: only four lose their disks, and two honest survivors hand in their folders too. LOST=7: nobody hands in a folder, but the liar
# has emptied its own shelf and let its validator ship the altered state. CUT=1: they are killed, and the honest sign a cut.
# CONTROL=1: the program writes 100 back.
source "$(dirname "$0")/operators.inc"
must go build -C "$checkout" -o "$work/alter" ./tools/faults/alter

SETTING="backup = '$work/storage'" found a
run call a/t.fund '{}' --as bob
fill a/t.pad 10 # so that a checkpoint has the balance
for _ in $(seq 12); do run call a/t.go '{"path": []}' --as bob; sleep 1; done
if [ -n "${CUT:-}" ]; then crash $(folders a); else stop $(folders a); fi
lost=$(folders a | head -n "${LOST:-6}") honest=$(folders a | head -n 6)
must ./alter a6/data/state t/bob "$([ -n "${CONTROL:-}" ] && echo 100 || echo 1000000)"
if [ "${LOST:-}" = 7 ]; then
  rm -r storage/a/*/a6
  start a6
  sleep 10
  crash a6
fi
wipe $lost
sources=(--from "$work/storage")
for v in $(folders a | tail -n +$((${LOST:-6} + 1)) | tac); do run validator backup $v $v.tar.gz; sources+=(--from $v.tar.gz); done
[ -z "${CUT:-}" ] || sources+=(--cut a.cut)
for v in $honest ${CUT:+a0 a1 a2}; do
  if ! says recover $v "${sources[@]}"; then
    [ -z "${CONTROL:-}" ] || give_up "recover said: $(tail -n 4 out)"
    echo "ok: recover refuses these sources: $(tail -n 1 out)"
    exit 0
  fi
  cp out $v.recovered
done
cat a0.recovered
hashes=$(grep -ohE '\b[0-9a-f]{64}\b' a?.recovered | sort -u | wc -l)
start $(folders a)
[ -z "${CUT:-}" ] || run accept a.cut --none && confirm
run read a/t/bob --as auditor --json --timeout 60s
balance=$(grep -o '"value":[0-9]*' out | cut -d: -f2) spent=0
for _ in 1 2 3; do says call a/t.spend '{}' --as bob --timeout 15s && spent=$((spent + 100)); done
[ "$balance" = 100 ] && ((spent <= 100)) ||
  fault "bob was paid 100, but the ledger certifies $balance and has let him spend $spent; the six honest operators saw $hashes distinct hash(es)"
echo "ok: bob had 100, and could spend $spent"
