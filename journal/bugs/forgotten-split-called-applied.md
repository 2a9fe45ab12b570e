# A split deal was called applied once its id was forgotten

**Found by** a tester of e06120f6.

**How it showed.** A client that waited for its commit to be applied was out of touch while the root learnt of a split and forgot the UUIDv7. It then said "applied on every ledger".

**Cause.** Clients take `too_old` after a commit to mean that all have applied it, but a root also forgot commits that had been dropped.

**Fix.** From format 6 a split deal's id leaves a stub, so the root goes on answering with the split. For a commit of an earlier format, neither SDK takes `too_old` for applied.

**Cost.** A stub for each split. With an older root, such a wait ends as not known even if the deal was whole.

**Test.** `TestASplitOutlivesTheRetentionOfItsID`, `TestACommitThatAnOlderRootHasForgottenMayBeSplit`, its twin in TypeScript, and `tools/faults/forgotten-split-called-applied.sh`.
