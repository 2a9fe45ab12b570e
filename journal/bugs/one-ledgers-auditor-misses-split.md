# The mirror of an auditor of one ledger showed half of a split deal

**Found by** a tester of 6d298254. The mirror had a debit, no credit, and no split. 356aa418 does the same.

**Cause.** Any part that showed its signers was taken as proof that the member would be told of a split. That word is only on the root and on the ledger that has lost
its part, and roles are by ledger.

**Fix.** Only the root's part counts as such proof. Otherwise the mirror infers splits, as it does for a payee.

**Cost.** Such a member's mirror writes rows in `unseen`, as a payee's does.

**Test.** `TestAnAuditorOfOneParticipantIsNotTakenToBeTold`, and `one-ledgers-auditor-misses-split.sh`.
