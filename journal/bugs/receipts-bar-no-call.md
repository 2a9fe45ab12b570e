# A cut undid rejections and withdrawals whose receipts it had been given

**Found by** a model that reviewed e06120f6.

**How it showed.** `recover --receipts` was shown a withdrawal and a rejection from lost blocks. After the cut, both calls committed.

**Cause.** `recover` took only the certificates from a receipt, as signs of missing blocks.

**Fix.** The drafter checks each receipt from a lost block, and the cut lists a hash of every id and intent that they show rejected. The ledger treats those as withdrawn. A signer refuses a draft that lacks one of its own.
The hashes go among the barred keys, since a new field would have made e06120f6 refuse the cut. No receipt shows a change of key, so those still come from peers or `--bar`.

**Cost.** The code is `withdrawn`, whatever the first rejection said, and the id is free for another call. A header has room for 900 to 3,500 calls, and `recover` fails with more. The drafter can bar any open draft that it knows, as it can a key. Each later call costs one more hash.

**Tests.** `TestACutBarsTheCallsThatReceiptsShowRejected`, `TestACallThatACutBarsStaysRejectedThroughTheNextAndLeavesItsIDFree` and `tools/faults/receipts-bar-no-call.sh`.
