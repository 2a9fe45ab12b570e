#!/usr/bin/env bash
# Ledger a is cut with a loss while it holds for trees of b. Then b accepts the cut, and c has yet to. `health` must name c alone,
# and must not say that b's clocks are ahead, since all run on one machine.
# CONTROL=1: a holds nothing at its cut.
CALLTREE=${1:-} SEATS=4
source "$(dirname "$0")/cuts.inc"

found a b c
run call b/t.go '{"path":["a","c"]}' --as bob
if [ -z "${CONTROL:-}" ]; then
  holds_for_b() { says holds a --as auditor --json && grep -q '"root":"b"' out; }
  signal() { for v in $(folders b); do kill "-$1" "${pid[$v]}"; done; }
  trade deals 20000
  until=$((SECONDS + 60))
  until signal STOP; sleep 1; holds_for_b; do
    signal CONT
    ((SECONDS < until)) || give_up "a never held for b"
    sleep 1
  done
  stop_trade
fi
run call a/t.go '{"path":[]}' --as bob
crash $(folders a)
[ -n "${CONTROL:-}" ] || signal CONT
run validator backup a1 a1.tar.gz
wipe $(folders a)
for v in a0 a1; do says recover $v --from a1.tar.gz --trust a1/public.json --cut a.cut; done
for v in a2 a3 a0 a1; do run recover $v --from a1.tar.gz --trust a1/public.json --cut a.cut; done
start $(folders a)
run accept a.cut --none
run propose cut b a.cut --as auditor --out b.proposal
for v in $(folders b); do run approve b.proposal --validator $v; done
run enact b.proposal

until=$((SECONDS + 40))
until says health --as auditor; grep -q 'waits for c to enact' out && ! grep -q 'messages of b wait, because its clocks' out; do
  if ((SECONDS > until)); then
    grep -q 'waits for b' out || grep -q 'because its clocks' out || give_up "health said: $(cat out)"
    fault "b has accepted the cut, and its clocks are right, but health says: $(grep -E 'waits for|clocks' out)"
  fi
  sleep 1
done
echo "ok: health names only the ledger that has yet to accept"
