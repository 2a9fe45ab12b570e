#!/usr/bin/env bash
# Ledger a has expelled c, and lets it back while a's shipping is behind. A deal of a's then calls b and c. Ledger b is restarted, and a
# loses its folders and goes on by the runbook's cut, which is from before c was let back. Both b and c accept that cut, and nobody
# expels anyone. But a opens without hearing c, and tells b to abort the tree that c has committed. `health` passes, and names no split.
# LATER=1: c is not expelled and let back, but first registered in the lost blocks. CONTROL=1: the backup has the block that lets c in.
SEATS=4
source "$(dirname "$0")/operators.inc"
if [ -z "${LATER:-}" ]; then
  found a b c
  enact_on a expel c
  let_in() { enact_on a ledger c; }
else
  CALLERS='"c/t",' found a b
  for v in $(folders c); do new_validator $v c --ledger-genesis c.pb; done
  printf 'members = ["net/members/bob.json"]\nauditors = ["net/members/auditor.json"]\n[[ledger]]\nname = "c"\nvalidators = [%s]\n' \
    "$(printf '"%s/public.json",' $(folders c))" >later.toml
  run genesis assemble --joining later.toml c.pb
  let_in() {
    for v in $(folders c); do cp c.pb $v && start $v; done
    mkdir -p net/ledgers && cp c.pb net/ledgers/
    for _ in $(seq 60); do rm -rf proposals; says propose ledger @all c.pb --as auditor --out proposals && break; sleep 1; done
    decree ledger c.pb
    enact_on c contract t --source t.star
  }
fi
[ -z "${CONTROL:-}" ] || let_in
await_shipment a
storage_fails
[ -n "${CONTROL:-}" ] || let_in
run health --as auditor --wait 60s
has_deal() { run list "$1/t/k/" --as auditor --json; grep -q '/t/k/deal"' out; }
trees() { says health "$1" --as auditor; awk -v l="$1" '$1 == l {print ($7 == "-" ? "-" : $6 + $7 > 0)}' out; }
# c is paused for half a second, so that b has voted, and is down, when a decides.
signal() { for v in $(folders c); do kill -$1 "${pid[$v]}"; done; }
signal STOP
"$calltree" call a/t.each '{"path": ["b", "c"]}' --as bob --id deal --timeout 5s >called 2>&1 & caller=$!
sleep .6
crash $(folders b)
signal CONT
wait $caller
has_deal c || give_up "c has not applied the deal: $(cat called)"
crash $(folders a)
wipe $(folders a)
storage_returns
start $(folders b)
run recover $(folders a) --cut a.cut
start $(folders a)
run accept a.cut --none
for _ in $(seq 60); do [ "$(trees b)" = 1 ] && break; sleep .5; done
[ "$(trees b)" = 1 ] || give_up "b does not hold the deal: $(cat out)"
decree cut a.cut && confirm
says health --as auditor --wait 30s; healthy="exits $? with \"$(grep -o 'deals named.*' out)\""
if grep -q 'a: is closed' out; then # It waits for c, and its operators do as health advises.
  [ "$(trees b)" = 1 ] || has_deal b || fault "b has aborted the deal while a is closed"
  if [ -z "${LATER:-}" ]; then enact_on a ledger c; else enact_on a ledger c.pb; fi
  confirm
fi
want_open a
for _ in $(seq 30); do [ "$(trees b)" = 0 ] && break; sleep 1; done
[ "$(trees b)" = 0 ] || fault "a is open and has heard c, and b still keeps the tree in doubt"
has_deal b || fault "the deal is committed on c and aborted on b, neither of which has lost anything; health $healthy"
echo "ok: b and c have both committed the deal"
