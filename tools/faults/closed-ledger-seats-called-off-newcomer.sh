#!/usr/bin/env bash
# A seat is promised to eve, and the operators then call that off. The peer has heard so. The ledger is cut back to when the seat was
# waiting, and eve's node runs while it is closed. She must not get the seat. CONTROL=1 starts her node only once the ledger is open.
SEATS=4 CALLTREE=${1:+$(realpath "$1")}
source "$(dirname "$0")/cuts.inc"
enact() { rm -rf step && mkdir step && run propose "$@" --as auditor --out step/a.proposal && approve step && run enact step; }
outside() { "$calltree" validator "$1" 2>>"$1.log" & }
# await_seat gives eve's node the time that a newcomer needs many times over.
await_seat() {
  local until=$((SECONDS + 20))
  until says health a --as auditor --json; grep -q '"epoch":2' out; do
    ((SECONDS < until)) || return
    sleep 0.5
  done
}

found a b
new_validator eve a
enact rotation a 3 eve/public.json
await_shipment a
storage_fails
enact rotation a 3 a3/public.json
run call a/t.go '{"path": ["b"]}' --as bob
crash $(folders a)
wipe $(folders a)
storage_returns
run recover $(folders a) --cut a.cut
start $(folders a)
step accept a.cut --none
[ -n "${CONTROL:-}" ] || { outside eve; await_seat; }
rm -rf proposals
step propose cut b a.cut --as auditor --out b.proposal
for v in $(folders b); do step approve b.proposal --validator "$v"; done
step enact b.proposal
confirm
step call a/t.go '{"path": ["b"]}' --as bob --patience 60s --timeout 90s
[ -z "${CONTROL:-}" ] || { outside eve; await_seat; }
run describe a --as auditor
grep -qE "^Seat .* eve " out && fault "eve has the seat that was called off, and a3 has retired"
echo "ok: eve stays out"
