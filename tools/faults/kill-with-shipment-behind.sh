#!/usr/bin/env bash
# Ledger b is killed under load while its storage is down, and loses every folder. It comes back by a cut that names exactly the
# deals that are split, while the others run on. The file of deals is then sent again, and none may run twice.
source "$(dirname "$0")/cuts.inc"

found a b c
await_shipment b
count=${DEALS:-3000}
trade before "$count"
sleep 2
storage_fails
sleep 1
crash $(folders b)
stop_trade
wipe $(folders b)
storage_returns
step call a/t.go '{"path": ["c"]}' --as bob --id meanwhile0-a-c

says recover $(folders b) && fault "b has been recovered with no cut"
began=$SECONDS
step recover $(folders b) --cut b.cut
grep -q 'MAY BE MISSING' out || fault "the cut admits no loss: $(tail -n 4 out)"
start $(folders b)
reopen b.cut
took=$((SECONDS - began))
grep -qi 'cut' out || fault "health does not show the cut"
judge
((splits > 0)) || give_up "no deal was lost"
named=$splits
says status b "$(grep -m 1 '[0-9]-b' named)" --as bob
(($? == 8)) || fault "of a split deal, status says: $(cat out)"
says batch $(named before.jsonl "${ledgers[0]}/bob") --json
grep '"outcome":"rejected"' out | grep -v id_reused >twice && fault "a deal has run twice: $(head -n 1 twice)"
judge
((splits == named && deals > count)) || fault "after the file was sent again, $deals deals exist, and $splits are split"
echo "ok: b was back in $took s, and names all $splits split deals"
