#!/usr/bin/env bash
# A ledger with no backup is put back, and so loses five payments. The member who was told of them, and whose folder has their
# certificate, asks for its state. The ledger must stop or the command must fail. ASK is the command, by default `export`.
# CONTROL=1: the machines are only restarted.
SEATS=${SEATS:-4} UNSHIPPED=1 CALLTREE=${1:+$(realpath "$1")}
source "$(dirname "$0")/cuts.inc"
all=$(folders a)

found a
run call a/t.fund --as bob --id PAY-0
crash $all
mkdir images && cp -a $all images
start $all
run health --as auditor --wait 60s
sleep 3
for i in {1..5}; do run call a/t.fund --as bob --id "PAY-$i"; done
crash $all
[ -n "${CONTROL:-}" ] || { rm -r $all && mv images/* .; }
start $all
sleep 10
timeout 40 "$calltree" ${ASK:-export a --as auditor} >out 2>&1
code=$?
cut -c1-160 out | tail -n 8
if ((code)); then
  [ -z "${CONTROL:-}" ] || give_up "the restarted ledger does not answer"
  echo "ok: the command fails with $code" && exit 0
fi
! grep -qwE 'PAY-5|600' out || { echo "ok: all the payments are there" && exit 0; }
says health --as auditor
healthy=$?
says call a/t.fund --as bob --id PAY-6 --timeout 5s --patience 5s
fault "${ASK:-export} exits with 0 and lacks five confirmed payments. health then exits with $healthy, and a call from the same folder with $?"
