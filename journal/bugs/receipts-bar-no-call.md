# A cut undid rejections and withdrawals whose receipts it had been given

**Found by** a model that reviewed e06120f6.

**How it showed.** `recover --receipts` was shown a withdrawal and a rejection from lost blocks. After the cut, both calls committed.

**Cause.** `recover` took only the certificates from a receipt, as signs of missing blocks.

**Fix.** The drafter checks each receipt from a lost block, and the cut lists a hash of every id and intent that they show rejected. The ledger treats those as withdrawn. A signer refuses a draft that lacks one of its own.
The hashes go among the barred keys, since a new field would have made e06120f6 refuse the cut. No receipt shows a change of key, so those still come from peers or `--bar`.

**Cost.** The code is `withdrawn`, whatever the first rejection said, and a withdrawn call's id is free for another call. A header has room for 900 to 3,500 calls, and `recover` fails with more. The drafter can bar any open draft that it knows, as it can a key. Each later call costs one more hash.

**Tests.** `TestACallThatACutBarsStaysRejectedThroughTheNextAndLeavesItsIDFree`.

## `status` had no record of a barred call

A status names only a submitter and an id, and the cut's hash also covered the intent. So a call that was rejected when sent was `no_record` when asked about, and another call could take its id.

The entry of a rejection now begins with 12 bytes of a hash of its submitter and id, in the same 16 bytes. The ledger takes that id as used, unless it knows or may have forgotten another use of it.
Answering "rejected" while leaving the id free was no option, since a later call could then commit under it. Nor may a withdrawal use up an id, since anyone can make up a draft in another's name.
So a call whose receipt says `withdrawn` has no record, like any draft that was withdrawn before it ran. A cut does not name co-signers, so they learn the outcome by sending the draft or withdrawing it.

**Tests.** `TestARejectionThatACutBarsKeepsItsID` and `TestABarredIDThatHasCommittedIsNeverCalledRejected`.

## From format 7

A cut lists no calls. [Signed cuts](../signed-cuts.md) stop the old signatures, and `accept` takes the receipts. `TestNoCallThatACutHasRevivedRuns` and `tools/faults/receipts-bar-no-call.sh`.
