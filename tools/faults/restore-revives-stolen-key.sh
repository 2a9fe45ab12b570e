#!/usr/bin/env bash
# A member's stolen key is replaced on every ledger, and one of them is then recovered from before that. Nobody remembers to
# mention the key. It must spend nothing, and the member's new key must work once the change has been repeated.
source "$(dirname "$0")/cuts.inc"

found bank shop
run call bank/t.fund {} --as bob
await_shipment bank
storage_fails
run member init bob renewed
decree member renewed/members/bob.json
says call bank/t.spend {} --as bob && give_up "the old key still works"
crash $(folders bank)
wipe $(folders bank)
storage_returns

step recover $(folders bank) --cut bank.cut
start $(folders bank)
step accept bank.cut --none
grep -qi 'key' out || fault "members are not told to repeat a change of key: $(cat out)"
"$calltree" call bank/t.spend {} --as bob --patience 40s --timeout 40s >thief 2>&1 &
thief=$!
decree cut bank.cut && confirm
wait $thief && fault "the replaced key has spent the balance"
says health --as auditor
grep -q bob out || fault "health does not name the member whose key is barred: $(tail -n 5 out)"
decree member renewed/members/bob.json
cp renewed/members/bob.* net/members/
step call bank/t.spend {} --as bob
step health --as auditor --wait 30s
echo "ok: the replaced key spent nothing: $(head -n 1 thief | cut -c1-120)"
