#!/usr/bin/env bash
# After a cut, operators enact version 2 of a contract while the ledger is still closed. The backup then fails. The ledger opens, version 3
# is approved for a later height, and the peer has that deposit. A second cut goes back to the backup. Version 2 must serve no call past that height.
# CONTROL=1 has the backup fail just after the opening.
SEATS=4 CALLTREE=${1:+$(realpath "$1")}
source "$(dirname "$0")/cuts.inc"
enact() { rm -rf step && mkdir step && run propose "$@" --validator a0 --out step/a.proposal && approve step && run enact step; }
await() { # TEXT COMMAND...
  local until=$((SECONDS + 60))
  until says "${@:2}"; grep -q "$1" out; do
    ((SECONDS < until)) || give_up "${*:2} said: $(tail -n 3 out)"
    sleep 0.5
  done
}
number() { grep -o "\"$1\":[0-9]*" out | head -n 1 | cut -d: -f2; }
cut_a() {
  run recover $(folders a) --cut "$1"
  start $(folders a)
  step accept "$1" --none
}
for v in 1 2 3; do printf 'def rate(ctx):\n    return "tariff %d"\nmethod(rate, takes = {}, any_member = True)\n' $v >fee$v.star; done

found a b
enact contract a fee --source fee1.star
await_shipment a
crash $(folders a)
wipe $(folders a)
cut_a first.cut
await ' 4/4 ' health a --as auditor
enact contract a fee --source fee2.star
if [ -z "${CONTROL:-}" ]; then
  says health a --as auditor --json
  height=$(grep -o '"height":[0-9]*' out | cut -d: -f2 | sort -n | tail -n 1) until=$((SECONDS + 60))
  [ -n "$height" ] || give_up "$(cat out)"
  until says recover a0 --dry-run --json; (($(number last_block) + 0 >= height)); do
    ((SECONDS < until)) || give_up "nothing was shipped: $(tail -n 3 out)"
    sleep 0.5
  done
  storage_fails
  reopen first.cut
else
  reopen first.cut
  await_shipment a
  storage_fails
fi
await 'tariff 2' call a/fee.rate --as bob --json
says health a --as auditor --json
due=$(($(number height) + 100))
enact contract a fee --source fee3.star --height $due
run call a/t.go '{"path": ["b"]}' --as bob
crash $(folders a)
wipe $(folders a)
storage_returns
cut_a second.cut
decree cut second.cut && confirm
await committed call a/t.go '{"path": ["b"]}' --as bob --json
until run call a/t.go '{"path": []}' --as bob --json; run health a --as auditor --json; (($(number height) > due + 2)); do :; done

says call a/fee.rate --as bob --patience 2s --json
grep -q 'tariff [12]' out && fault "$(grep -o 'tariff [12]' out | head -n 1) commits calls, past the height of its successor"
echo "ok: no replaced version serves a call: $(cut -c1-200 out)"
