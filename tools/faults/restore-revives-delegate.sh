#!/usr/bin/env bash
# A ledger is recovered from before two revocations, one of which no other ledger has. Neither key may work again, and one that was
# never revoked must work once it is renewed. The member is then removed and admitted again, which ends that one too.
source "$(dirname "$0")/cuts.inc"

found bank shop
for name in stolen unseen loyal; do run delegate add $name --as bob --method 'bank/t.*' --expires 1h; done
await_shipment bank
storage_fails
run delegate revoke stolen --as bob
run delegate revoke unseen --as bob --ledger bank
crash $(folders bank)
says delegate revoke stolen --as bob --timeout 3s && fault "a revocation succeeded while a ledger was down"
grep -q 'shop *revoked' out && grep -q 'not known to be revoked on bank' out || fault "it does not say who has it: $(cat out)"
wipe $(folders bank)
storage_returns

step recover $(folders bank) --cut bank.cut
start $(folders bank)
reopen bank.cut
goes() { says call bank/t.go '{"path": ["shop"]}' --as "bob/$1"; }
for name in stolen unseen loyal; do
  goes $name && fault "$name works after the cut"
  grep -q suspended out || give_up "the cut has not lost the revocation of $name: $(cat out)"
done
step delegate list --as bob
[ "$(grep -c suspended out)" = 3 ] || fault "the list does not show the suspensions: $(cat out)"
says delegate renew stolen --as bob && fault "a key that shop has revoked was renewed"
step delegate renew loyal --as bob
goes loyal || fault "a renewed key does not work: $(cat out)"

decree removal bob
decree member net/members/bob.json
goes loyal && fault "a delegate has outlived its member's removal"
echo "ok: no revoked key came back"
