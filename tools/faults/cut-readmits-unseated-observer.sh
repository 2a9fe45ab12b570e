#!/usr/bin/env bash
# An observer is given a seat, and is later thrown out of it and dismissed. The ledger is then cut back to when it was an observer.
# The peer has followed all of that, so the node must not follow the ledger again. CONTROL=1 dismisses it without giving it a seat.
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
new_validator heir a
enact observer a eve/public.json
await_shipment a
storage_fails
seated=($(folders a))
outside eve; eve=$!
if [ -z "${CONTROL:-}" ]; then
  enact rotation a 3 eve/public.json
  await_epoch 1
  crash a3
  outside heir; heir=$!
  enact rotation a 3 heir/public.json
  await_epoch 2
  pid[heir]=$heir seated[3]=heir
  says propose dismissal a eve --as auditor --out dismissal.proposal && enact dismissal a eve
else
  enact dismissal a eve
fi
run call a/t.go '{"path": ["b"]}' --as bob
{ kill -KILL $eve; wait $eve; } 2>/dev/null
crash "${seated[@]}"
wipe "${seated[@]}"
storage_returns
run recover "${seated[@]}" --cut a.cut
start "${seated[@]}"
reopen a.cut
run describe a --as auditor
grep -qE '^Observer +eve' out && fault "eve is an observer again"
echo "ok: eve stays out"
