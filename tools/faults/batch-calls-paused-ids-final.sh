#!/usr/bin/env bash
# After a cut that could not list a period, every id but a UUIDv7 is too_old until `propose reconciled`. Of a new file, batch then says
# "Another run would change nothing", and of a new prefix that it "was used before the consortium was founded again". Once the ledger is
# reconciled, another run pays the line. CONTROL=1: the peer accepts the cut, so no period is unlisted.
CALLTREE=${1:-} SEATS=${SEATS:-4}
source "$(dirname "$0")/cuts.inc"
on_a() {
  rm -rf p && mkdir p
  run propose "$1" a "${@:2}" --as auditor --out p/a.proposal
  approve p
  run enact p/a.proposal
}
found a b
run call a/t.go '{"path": ["b"]}' --as bob
run prepare a/t.fund --signers bob,auditor --id SALE-1 --out sale.call
run send sale.call --as bob
await_shipment a
crash $(folders a)
wipe $(folders a)
[ -n "${CONTROL:-}" ] || crash $(folders b)
run recover $(folders a) --cut a.cut
start $(folders a)
run accept a.cut --none
until=$((SECONDS + 60))
until says health a --as auditor; grep -q "$seats/$seats" out; do ((SECONDS < until)) || give_up "$(cat out)"; sleep 0.5; done
if [ -n "${CONTROL:-}" ]; then decree cut a.cut; else on_a expel b; fi
confirm
run call a/t.go '{"path": []}' --as bob --patience 30s
echo '{"id": "INV-1", "args": {}}' >pay.jsonl
echo '{"args": {"path": []}}' >new.jsonl
says batch new.jsonl --method a/t.go --rows 1 --name a/bob/never-used; tee prefixed <out
says batch pay.jsonl --method a/t.fund --rows 1 --name a/bob/pay; tee first <out
says inbox --ledger a --as bob; echo "inbox exits with $?: $(cat out)"
[ -n "${CONTROL:-}" ] || on_a reconciled b
says inbox --ledger a --as bob; echo "inbox, later: $(cat out)"
run batch pay.jsonl --method a/t.fund --rows 1 --name a/bob/pay; cat out
! grep -q 'would change nothing' first || fault "batch said that another run would change nothing, and the next run has paid the line"
! grep -q 'was used before' prefixed || fault "a new prefix is called used"
echo "ok: batch has said nothing false"
