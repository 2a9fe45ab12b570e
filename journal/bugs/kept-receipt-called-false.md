# A renewed receipt of a standing commit was called false after a cut

**Found by** a tester of e06120f6.

**How it showed.** A cut lost a handover. `verify` refused receipts that had been renewed after it, and `renew` could not mend them.

**Cause.** Their anchors led to the lost handover, and were checked against the cut. Only a missing anchor was ever fetched.

**Fix.** If the ledger has had a cut since a block, an anchor that fails counts as none. `verify` and `renew` then fetch another.
The lost handover in the receipt cannot stand in, since retired keys could have signed it.

**Cost.** Such receipts need the ledger once more.

**Test.** `TestAReceiptIsRenewedAgainAfterACutHasLostItsHandover`, and `TestCutVectors` in both SDKs.
