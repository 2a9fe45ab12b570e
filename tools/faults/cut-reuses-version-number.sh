#!/usr/bin/env bash
# Two parties sign a draft that binds version 2 of a contract, whose fee is 2. A cut loses that version's activation. The next source
# to be deployed, whose fee is 50, is numbered 2 again, and the draft runs on it. CONTROL=1: the cut keeps the activation.
CALLTREE=${1:-} SEATS=${SEATS:-4}
source "$(dirname "$0")/cuts.inc"
deploy() {
  printf 'def sell(ctx):\n    ctx.open("fees")\n    ctx.credit("fees", %d)\nmethod(sell, any_member = True)\n' "$1" >shop.star
  decree contract shop --source shop.star
}

found a
deploy 1
await_shipment a
[ -n "${CONTROL:-}" ] || storage_fails
deploy 2
run prepare a/shop.sell --signers bob,auditor --id SALE --out sale.call
grep -q 'version 2' out || give_up "the draft does not bind version 2"
run sign sale.call --as bob,auditor
[ -z "${CONTROL:-}" ] || await_shipment a
crash $(folders a)
wipe $(folders a)
[ -n "${CONTROL:-}" ] || storage_returns
run recover $(folders a) --cut a.cut
start $(folders a)
run accept a.cut --none && confirm
run health --as auditor --wait 90s

deploy 50
says submit sale.call --as bob --receipt receipt.json
cat out
says verify receipt.json --draft sale.call; verified=$?
run read a/shop/fees --as auditor
[ "$(cat out)" != 50 ] || fault "the draft ran on a source that its signers never saw, and verify exits with $verified"
echo "ok: the draft did not run"
