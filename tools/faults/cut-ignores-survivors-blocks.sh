#!/usr/bin/env bash
# The storage is behind, and all folders but one are lost. That one has a damaged state/, and a sound order/ and archive/. Its operator
# passes it on with `validator backup`, which saves "even a damaged one". `recover --from` that file throws all of it away, not only
# the state, so the runbook's --accept-damage drafts a cut that undoes a payment whose certified blocks were among the sources.
# CONTROL=1: the state is not damaged.
SEATS=4
source "$(dirname "$0")/operators.inc"
found a
run call a/t.fund '{}' --as bob
await_shipment a
storage_fails
sleep 1
run call a/t.spend '{}' --as bob --id pay --receipt pay.receipt
sleep 1
crash $(folders a)
wipe a0 a1 a2
storage_returns
[ -n "${CONTROL:-}" ] || for f in a3/data/state/MANIFEST-*; do printf 'rubbish!' | dd of="$f" bs=1 seek=10 conv=notrunc status=none; done
says recover a3 --from storage --trust a0/public.json --receipts pay.receipt --dry-run || give_up "the survivor lacks the blocks: $(cat out)"
run validator backup a3 a3.tar.gz
run recover a0 a1 a2 --from storage --from a3.tar.gz --accept-damage --cut a.cut
cp out recovered
start a0 a1 a2
run accept a.cut --none && confirm
says verify pay.receipt || fault "the cut has undone a payment that a3.tar.gz holds: $(grep DAMAGED recovered | cut -c1-200) $(head -n 1 out)"
echo "ok: the payment stands"
