#!/usr/bin/env bash
# Ledger a is backed up, commits a deal with a peer, and is killed with all its disks while that peer is down. Neither the backup
# nor empty folders may let it certify anything, whether the peer is away, replaying or back. CASE says how a knew the peer when it
# was backed up: "known", "expelled" (and let back since) or "later" (registered since).
source "$(dirname "$0")/cuts.inc"

found a b
peer=b
if [[ ${CASE:-known} == later ]]; then
  peer=c
  for v in $(folders c); do new_validator "$v" c --ledger-genesis ../c.pb; done
  { sed -n '/^members/p; /^auditors/p' plan.toml; printf '[[ledger]]\nname = "c"\nvalidators = [%s]\n' "$(printf '"%s/public.json",' $(folders c))"; } >c.toml
  run genesis assemble --joining c.toml c.pb
fi
[[ $CASE != expelled ]] || on a expel b
await_shipment a
run validator backup a1 nightly.tar.gz
storage_fails

if [[ $CASE == expelled ]]; then
  on a ledger b
elif [[ $CASE == later ]]; then
  start $(folders c)
  mkdir net/ledgers && cp c.pb net/ledgers
  run health c --as auditor --wait 60s
  on a ledger c.pb
  on c contract t --source t.star
fi
run call a/t.go "{\"path\": [\"$peer\"]}" --as bob --id sale --patience 30s
crash $(folders a) $(folders $peer)
wipe $(folders a)
storage_returns

says recover $(folders a) --from nightly.tar.gz && fault "recover took the backup for whole: $(tail -n 3 out)"
grep -q 'sign a cut' out || fault "recover does not say what to do: $(tail -n 3 out)"
start $(folders a)
(sleep 10 && exec "$calltree" call a/t.go '{"path": []}' --as bob --id second --timeout 15s >second 2>&1) &
second=$!
says call a/t.go '{"path": []}' --as bob --id first --timeout 10s && fault "a has certified a call while its peer was away"
start $(folders $peer)
wait $second && fault "a has certified a call on its peer's word"
says read a/t/k/sale --as auditor --timeout 5s && fault "a serves a state without the sale"
grep -q 'empty or out of date' a0.log || fault "the log does not say why a waits"
echo "ok: a has certified nothing"
