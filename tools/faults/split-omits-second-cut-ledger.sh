#!/usr/bin/env bash
# A deal commits on a (its root), b and c while the storage of backups is down. Then a and b lose their folders, and go on by the
# runbook's cuts. Only c has the deal. Its outcome must name b among those that dropped it, or say that others may have, or b's
# history must name it as split. With CONTROL=1, b keeps its folders.
SEATS=4
CALLTREE=${1:+$(realpath "$1")}
source "$(dirname "$0")/cuts.inc"
step() { run "$@"; }
found a b c
await_shipment a
await_shipment b
storage_fails
run call a/t.go '{"path": ["b", "c"]}' --as bob --id deal
lost=(a b)
[ -z "${CONTROL:-}" ] || lost=(a)
for l in "${lost[@]}"; do crash $(folders $l) && wipe $(folders $l); done
storage_returns
for l in "${lost[@]}"; do
  run recover $(folders $l) --cut $l.cut
  start $(folders $l)
done
run accept *.cut --none
decree cut *.cut && confirm
says health --as auditor --wait 60s
cat out
run call a/t.go '{"path": ["b", "c"]}' --as bob --id later
lacking=
for l in a b c; do
  run list $l/t/k/ --as auditor --json
  grep -q /k/deal out || lacking+=$l
done
[ "$lacking" = "$(printf %s "${lost[@]}")" ] || give_up "the deal is missing on: $lacking"
says status a deal --as bob
cat out
words=$(grep SPLIT out | head -n 1 | tr -s ' ')
says status a deal --as bob --json
(($? == 8)) || fault "the deal is not named as split: $(cat out)"
named=$(grep -o '"dropped_by":[^]]*]' out | head -n 1)
grep -q '"unapplied"' out && named+=" a b"
says events b --as bob --json
grep '"split"' out | grep -q '"deal"' && named+=" b"
for l in "${lost[@]}"; do
  [[ ${named#*:} == *$l* ]] || fault "$l has lost the deal and has no split event, and the root's last word is $named: $words"
done
echo ok
