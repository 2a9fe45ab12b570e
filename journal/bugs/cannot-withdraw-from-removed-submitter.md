# A co-signer could not withdraw while the submitter was no member

**Found by** a model that followed leads in the ledger's rules.

**How it showed.** A draft's submitter was removed before it had made any call. The co-signer's withdrawal was turned down. The submitter was admitted again, and the draft committed.

**Cause.** A withdrawal is found by way of its submitter's record in memory. The ledger would make no record for a name that anyone could have made up.

**Fix.** From format 4 the withdrawal is stored all the same. All such submitters share one mark of the highest id, so made-up names take no memory.

**Test.** `TestACoSignerWithdrawsADraftWhoseSubmitterIsNoMember` in `internal/ledger`.

**Cost.** After such a withdrawal, calls with an id no higher than it cost one more read of the store.
