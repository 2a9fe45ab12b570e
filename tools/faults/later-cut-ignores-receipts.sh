#!/usr/bin/env bash
# A cut loses a withdrawal and a rejection, and another cut follows while the ledger is still closed. The member gives the receipt of
# one call as it accepts the first cut, and that of the other only with the second. Neither call may run. SUPERSEDE=1: the second cut
# also supersedes a rival of the first. CONTROL=1 gives both receipts both times.
SEATS=4 CALLTREE=${1:+$(realpath "$1")}
source "$(dirname "$0")/cuts.inc"

found a b
all=($(folders a)) terms=()
run call a/t.fund --as bob
run call a/t.spend --as bob
run prepare a/t.go '{"path": ["b"]}' --signers bob,auditor --id sale --out sale.call
run sign sale.call --as bob,auditor
await_shipment a
storage_fails
for _ in 1 2 3; do run call a/t.go '{"path": []}' --as bob; done
run withdraw sale.call --as auditor --receipt withdrawn.json
says call a/t.spend --as bob --id INV-1 --receipt rejected.json
(($? == 3)) || give_up "the call was not rejected: $(cat out)"
crash "${all[@]}"
wipe "${all[@]}"
storage_returns
if [ -n "${SUPERSEDE:-}" ]; then
  mkdir sealed && cp -a "${all[@]}" sealed
  run recover "${all[@]}" --cut rival.cut
  rm -rf "${all[@]}" && cp -a sealed/* .
  terms=(--supersede rival.cut)
fi
run recover "${all[@]}" --cut first.cut
start "${all[@]}"
run accept first.cut --outcomes withdrawn.json ${CONTROL:+rejected.json}
until=$((SECONDS + 60))
until says health a --as auditor; grep -q "4/4" out; do ((SECONDS < until)) || give_up "$(cat out)"; sleep 0.5; done
crash "${all[@]}"
run recover "${all[@]}" --cut second.cut "${terms[@]}"
start "${all[@]}"
step accept second.cut --outcomes rejected.json ${CONTROL:+withdrawn.json}
reopen second.cut
run call a/t.fund --as bob
says submit sale.call --as bob
draft=$? said=$(head -n 1 out)
says call a/t.spend --as bob --id INV-1
(($? == 3 && draft == 3)) || fault "accept had both receipts. The withdrawn draft: $said. The rejected call: $(head -n 1 out)"
echo "ok: both stay rejected"
