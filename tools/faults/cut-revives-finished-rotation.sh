#!/usr/bin/env bash
# A seat is added for eve, and is later removed. The ledger is then cut back to when that seat was waiting for her. The cut has both
# handovers, and the peer has followed them, so the seat must not be promised to her again. CONTROL=1: the backup is from before the proposal.
SEATS=4 CALLTREE=${1:+$(realpath "$1")}
source "$(dirname "$0")/cuts.inc"
enact() { rm -rf step && mkdir step && run propose "$@" --as auditor --out step/a.proposal && approve step && run enact step; }
await_epoch() {
  local until=$((SECONDS + 60))
  until says health a --as auditor --json && grep -q "\"epoch\":$1" out; do
    ((SECONDS < until)) || give_up "epoch $1 has not begun: $(tail -n 3 out)"
    sleep 0.5
  done
}
# outside NAME starts a node that approves nothing.
outside() { "$calltree" validator "$1" 2>>"$1.log" & }

found a b
new_validator eve a
[ -z "${CONTROL:-}" ] || { await_shipment a && storage_fails; }
enact add-seat a eve/public.json
[ -n "${CONTROL:-}" ] || { await_shipment a && storage_fails; }
outside eve; eve=$!
await_epoch 1
enact remove-seat a eve
await_epoch 2
run call a/t.go '{"path": ["b"]}' --as bob
{ kill -KILL $eve; wait $eve; } 2>/dev/null
crash $(folders a)
wipe $(folders a)
storage_returns
run recover $(folders a) --cut a.cut
start $(folders a)
step accept a.cut --none
decree cut a.cut && confirm
run call a/t.go '{"path": ["b"]}' --as bob --patience 60s
says health --as auditor --wait 5s
grep -q 'waits for eve' out && fault "the removed validator is promised a seat again: $(grep 'waits for eve' out)"
echo "ok: eve stays out"
