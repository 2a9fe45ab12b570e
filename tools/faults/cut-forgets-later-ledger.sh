#!/usr/bin/env bash
# Ledger c joins while a's shipping is behind, and deals with a. Then a loses its folders, and goes on by the runbook's cut, which
# is from before it registered c. The deals that c has applied must be named as split, or health must not pass.
# With CONTROL=1, c joins before the shipping falls behind.
SEATS=4
CALLTREE=${1:+$(realpath "$1")}
source "$(dirname "$0")/cuts.inc"
found a b
sed -i 's|called_by = \[|&"c/t",|' t.star
for v in $(folders c); do new_validator $v c --ledger-genesis c.pb; done
printf 'members = ["net/members/bob.json"]\nauditors = ["net/members/auditor.json"]\n[[ledger]]\nname = "c"\nvalidators = [%s]\n' \
  "$(printf '"%s/public.json",' $(folders c))" >later.toml
run genesis assemble --joining later.toml c.pb
sed 's|/t\.go|/u.go|; s|/t"|/u"|g' t.star >u.star
decree contract u --source u.star
join() {
  for v in $(folders c); do cp c.pb $v && start $v; done
  mkdir -p net/ledgers && cp c.pb net/ledgers/
  for _ in $(seq 60); do rm -rf proposals; says propose ledger @all c.pb --as auditor --out proposals && break; sleep 1; done
  decree ledger c.pb
  rm -rf proposals && mkdir proposals
  run propose contract c u --source u.star --as auditor --out proposals/c.proposal
  approve proposals
  run enact proposals
  run health --as auditor --wait 60s
}
[ -z "${CONTROL:-}" ] || join
await_shipment a
storage_fails
[ -n "${CONTROL:-}" ] || join
run call a/u.go '{"path": ["c"]}' --as bob --id one
run call c/u.go '{"path": ["a"]}' --as bob --id two
crash $(folders a)
wipe $(folders a)
storage_returns
run recover $(folders a) --cut a.cut
start $(folders a)
run accept a.cut --none
decree cut a.cut && confirm
says health --as auditor --wait 20s; healthy=$?; cat out
run list a/u/k/ --as auditor --json
grep -q /k/two out && give_up "the cut has lost nothing"
run list c/u/k/ --as auditor --json
grep -q /k/one out || give_up "c has not applied the deal"
says status a one --as bob --timeout 5s; one=$?; echo "status a one: $one: $(cat out)"
says status c two --as bob --timeout 5s; two=$?; echo "status c two: $two: $(cat out)"
says call a/t.go '{"path": []}' --as bob --patience 3s --timeout 5s; closed=$?
says call a/u.go '{"path": ["c"]}' --as bob --id one --patience 3s --timeout 5s; again=$?; echo "one, sent again: $again: $(cat out)"
if ((!closed && (one != 8 || two != 8))); then
  fault "a is open, and the deals that only c has are not named as split: health exits $healthy, status $one and $two, and the call sent again $again"
fi
echo "ok"
