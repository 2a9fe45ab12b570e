#!/usr/bin/env bash
# As put-back-with-rival-rotation.sh, but the witness is the peer b, which is down during the second rotation. Once b is back,
# a must stop. CONTROL=1: there is no second rotation.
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

found a b
crash $all
mkdir images && cp -a $all images && cp -a net other
start $all
run health --as auditor --wait 60s
rotate first
crash a3 # So the newcomer is among the signers of each certificate.
for i in {1..5}; do run call a/t.go '{"path": ["b"]}' --as bob --id "PAY-$i"; done
sleep 3
crash a0 a1 a2 first $(folders b)
rm -r $all a1.log && mv images/* .
start $all
export CALLTREE_NETWORK=$work/other
run call a/t.fund --as bob
[ -n "${CONTROL:-}" ] || rotate second
start $(folders b)
sleep 30
says call a/t.go '{"path": []}' --as bob --id PAY-2 --timeout 10s --patience 10s ||
  { grep -q 'rolled back' a0.log a2.log && echo "ok: the ledger has stopped" && exit 0; give_up "$(cat out)"; }
again=$(head -n 1 out)
says health --as auditor
healthy=$?
cut -c1-250 out
fault "30 s after b is back, PAY-2, which b has applied, is used again on a: $again. health exits with $healthy"
