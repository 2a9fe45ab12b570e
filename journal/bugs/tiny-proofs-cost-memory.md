# A batch of tiny proofs took 24 times the usual memory

**Found by** a model that ran the search for costly messages of `make soak`.

**How it showed.** A faulty ledger's batch with tens of thousands of proofs of one byte took 24 times the standard mix's memory for its charge. The limit is 20.

**Cause.** Format 4 added the list of proofs to a batch. The decoder made room beforehand for its other long lists, but grew this one a quarter at a time.

**Fix.** The list is counted and made once. The input now takes 5 times the mix's memory, and no block's result changes.

**Test.** `TestABatchOfTinyProofsCostsNoMoreThanItIsCharged`.
