#!/usr/bin/env bash
# A ledger with no backup replaces a validator, confirms payments, and is put back to before that. Its operators replace the validator
# again, and the newcomer has new keys. The member then verifies its receipts, and makes a call. The ledger must stop, and verify fail.
# CONTROL=1: there is no second rotation.
SEATS=${SEATS:-4} UNSHIPPED=1 CALLTREE=${1:+$(realpath "$1")}
source "$(dirname "$0")/cuts.inc"
all=$(folders a)

rotate() { # NEWCOMER
  new_validator "$1" a
  rm -f rotate
  run propose rotation a 1 "$1/public.json" --validator a0 --out rotate
  for v in $all; do run approve rotate --validator "$v"; done
  run enact rotate --validator a0
  start "$1"
  local until=$((SECONDS + 60))
  until grep -q 'keys have been erased' a1.log; do
    ((SECONDS < until)) || give_up "the seat did not change hands"
    sleep 0.5
  done
}

found a
crash $all
mkdir images && cp -a $all images && cp -a net other
start $all
run health --as auditor --wait 60s
rotate first
crash a3 # So the newcomer is among the signers of each receipt.
for i in {1..5}; do run call a/t.fund --as bob --id "PAY-$i" --receipt receipts; done
crash a0 a1 a2 first
rm -r $all a1.log && mv images/* .
start $all
run health --as auditor --wait 60s --network other
[ -n "${CONTROL:-}" ] || rotate second
says verify receipts
verified=$?
tail -n 3 out | cut -c1-200
says call a/t.fund --as bob --id PAY-1 --timeout 10s --patience 10s
called=$?
tail -n 3 out | cut -c1-200
sleep 2
says call a/t.fund --as bob --id PAY-2 --timeout 10s --patience 10s --network other ||
  { ((verified)) && echo "ok: verify fails, and the ledger has stopped" && exit 0; }
again=$(head -n 1 out)
says health --as auditor --network other
fault "verify of five lost receipts exits with $verified, and the member's call with $called. health then exits with $?, and PAY-2 from another folder: $again"
