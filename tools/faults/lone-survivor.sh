#!/usr/bin/env bash
# A bare quorum of ledger a is killed under load, and every disk but one is lost. Each block needed the survivor's vote, so the cut
# from its backup must keep every confirmed deal.
source "$(dirname "$0")/cuts.inc"

found a b
quorum=$((seats * 2 / 3 + 1))
storage_fails
crash $(folders a | tail -n +$((quorum + 1)))
run call a/t.go '{"path": []}' --as bob --timeout 60s
trade before 100000
sleep 5
crash $(folders a | head -n $quorum)
stop_trade
wipe $(folders a | tail -n +2)
storage_returns

step validator backup a0 survivor.tar.gz
step recover $(folders a) --from survivor.tar.gz --cut a.cut
start $(folders a)
reopen a.cut
judge_nothing_lost before
