#!/usr/bin/env bash
# Version 2 of a contract is due at a distant height, and a block that a cut loses calls it off. While the ledger is closed, its operators
# enact that version 2 runs at once. Version 1 must then serve no call. CONTROL=1 loses no calling off.
SEATS=4 CALLTREE=${1:+$(realpath "$1")}
source "$(dirname "$0")/cuts.inc"
enact() { rm -rf step && mkdir step && run propose "$@" --validator a0 --out step/a.proposal && approve step && run enact step; }
for v in 1 2; do printf 'def rate(ctx):\n    return "tariff %d"\nmethod(rate, takes = {}, any_member = True)\n' $v >fee$v.star; done

found a b
enact contract a fee --source fee1.star
enact contract a fee --source fee2.star --height 1000000
await_shipment a
storage_fails
[ -n "${CONTROL:-}" ] || enact contract a fee --source fee1.star --version 1
run call a/t.go '{"path": ["b"]}' --as bob
crash $(folders a)
wipe $(folders a)
storage_returns
run recover $(folders a) --cut a.cut
start $(folders a)
step accept a.cut --none
await_start a
enact contract a fee --source fee2.star --version 2
reopen a.cut
says call a/fee.rate --as bob --patience 2s --json
grep -q 'tariff 1' out && fault "version 1 commits calls, though the ledger's latest proposal has replaced it"
echo "ok: version 1 serves no call: $(grep -o 'tariff 2\|"outcome":"refused"' out | head -n 1)"
