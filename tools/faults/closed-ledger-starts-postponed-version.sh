#!/usr/bin/env bash
# Version 2 of a contract is due soon, and the operators put it off to a distant height. The peer has heard so. A cut loses that, and the
# first height passes while the ledger is closed. Version 2 must not run. CONTROL=1 has the peer accept the cut before that height.
SEATS=4 CALLTREE=${1:+$(realpath "$1")}
source "$(dirname "$0")/cuts.inc"
enact() { rm -rf step && mkdir step && run propose "$@" --as auditor --out step/a.proposal && approve step && run enact step; }
height() { says health a --as auditor --json; grep -o '"height":[0-9]*' out | head -n 1 | cut -d: -f2; }
await_due() {
  local until=$((SECONDS + 150))
  until (($(height) + 0 > due)); do
    ((SECONDS < until)) || give_up "block $due has not come"
    sleep 1
  done
}
for v in 1 2; do printf 'def rate(ctx):\n    return "tariff %d"\nmethod(rate, takes = {}, any_member = True)\n' $v >fee$v.star; done

found a b
enact contract a fee --source fee1.star
due=$(($(height) + 45))
enact contract a fee --source fee2.star --height $due
await_shipment a
storage_fails
enact contract a fee --source fee2.star --version 2 --height 1000000
run call a/t.go '{"path": ["b"]}' --as bob
(($(height) < due)) || give_up "the version was put off too late"
crash $(folders a)
wipe $(folders a)
storage_returns
run recover $(folders a) --cut a.cut
start $(folders a)
[ -n "${CONTROL:-}" ] || { step accept a.cut --none && await_due; }
reopen a.cut
await_due
says call a/fee.rate --as bob --patience 2s --json
grep -q 'tariff 2' out && fault "the version that was put off to height 1000000 runs at $(grep -o '"height":[0-9]*' out | head -n 1), and health passes"
echo "ok: it has not started"
