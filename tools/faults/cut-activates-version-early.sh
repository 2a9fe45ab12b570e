#!/usr/bin/env bash
# A cut loses version 2 of a contract, and version 3, which was due at a distant height. While the ledger is closed, its operators
# propose the latter again for that height. It must not run before then. CONTROL=1 proposes it once the ledger is open.
SEATS=4 CALLTREE=${1:+$(realpath "$1")}
source "$(dirname "$0")/cuts.inc"
enact() { rm -rf step && mkdir step && run propose "$@" --validator a0 --out step/a.proposal && approve step && run enact step; }
schedule() { enact contract a fee --source fee3.star --height 1000000; }
for v in 1 2 3; do printf 'def rate(ctx):\n    return "tariff %d"\nmethod(rate, takes = {}, any_member = True)\n' $v >fee$v.star; done

found a b
enact contract a fee --source fee1.star
await_shipment a
storage_fails
enact contract a fee --source fee2.star
schedule
run call a/t.go '{"path": ["b"]}' --as bob
crash $(folders a)
wipe $(folders a)
storage_returns
run recover $(folders a) --cut a.cut
start $(folders a)
run accept a.cut --none
await_start a
[ -n "${CONTROL:-}" ] || schedule
reopen a.cut
[ -z "${CONTROL:-}" ] || schedule
says call a/fee.rate --as bob --patience 2s --json
grep -q 'tariff 3' out && fault "the version that was approved for height 1000000 runs now: $(cat out)"
echo "ok: it waits for its height"
