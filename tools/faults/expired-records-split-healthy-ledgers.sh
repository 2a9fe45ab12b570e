#!/usr/bin/env bash
# While a's shipping is down, a deal of a's calls b and c. Ledger b votes and goes down, and c commits. Ledgers a and c then trade for
# longer than c's retention of ids (2 s here, an hour by default). Ledger a loses its folders, and goes on by the runbook's cut. Although
# c says that it cannot list its oldest commits, a tells b to abort. So b and c differ, and neither has lost anything.
# CONTROL=1: c keeps the default retention.
SEATS=${SEATS:-4}
source "$(dirname "$0")/operators.inc"
found a b c
[ -n "${CONTROL:-}" ] || enact_on c limits --id-retention 2s
await_shipment a
storage_fails
run call a/t.each '{"path": ["b", "c"]}' --as bob
# c is paused for a moment, so that b has voted, and is down, when a decides.
signal STOP c
"$calltree" call a/t.each '{"path": ["b", "c"]}' --as bob --id deal --timeout 5s >called 2>&1 & caller=$!
sleep .7
crash $(folders b)
signal CONT c
wait $caller
has_deal c || give_up "c has not applied the deal: $(cat called)"
for _ in $(seq 40); do run call a/t.go '{"path": ["c"]}' --as bob; sleep .2; done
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
show health --as auditor --wait 30s; healthy=$?
! grep -q "is closed" out || fault "a has not opened"
for _ in $(seq 30); do [ "$(trees b)" = 0 ] && break; sleep 1; done
[ "$(trees b)" = 0 ] || { echo "ok: b keeps the tree in doubt"; exit 0; }
has_deal b || fault "the deal is committed on c and aborted on b, neither of which has lost anything; health exits $healthy"
echo "ok: b and c have both committed the deal"
