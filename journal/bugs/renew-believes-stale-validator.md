# `renew` and `checkpoint` believed validators that had missed a rotation

**Found by** a model that tested the clients.

**How it showed.** After a rotation, only validators that had missed it answered in time. `renew` exited with 0, and the receipt had gained no anchor. The TypeScript
SDK did the same. With three such validators, `checkpoint` exited with 0 and saved the old seats.

**Cause.** A handover proves itself, but nothing proves that there is none. `Renew` took one validator's word for that, and TypeScript even a seed's. `checkpoint` asked
for three, so that one was honest, but an honest validator can be behind.

**Fix.** It takes five validators of the epoch, each known by its key. Five signed any handover, so at least one honest signer is among those who answer. A receipt whose
epoch is known to have ended still needs only one validator that has its anchor.

**Tests.** `TestTwoStaleValidatorsAndTwoLiarsCannotHideAHandover` and `TestRenewNeedsAQuorumOnlyToLeaveAReceiptAsItIs` in `client`. `stale.test.ts` tries both
commands and the TypeScript SDK on validator processes. All failed before the fix.

**Cost.** While fewer than five of a ledger's validators answer, `checkpoint` exits with 4, and so does `renew` for a receipt of the present epoch. Go asks each
validator one more question for each ledger that has such a receipt.
