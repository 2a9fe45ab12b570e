# A peer of format 5 left a cut ledger's lock held for good

**Found by** a tester of format 6, before its release.

**How it showed.** A root and a participant were both cut, the participant back to its vote. A third ledger, in format 5, had applied the deal. The lock was never released.

**Cause.** Format 5 forgets a proof once every participant has applied the commit. The root took a commit without a proof for a peer that it had [yet to hear](../denials.md) in full.

**Fix.** A holder says whether it has had the tree since before a loss of its own. If so, it waits only until every ledger has been heard. With no proof it then drops its part, and names the deal as split.
A holder that has lost nothing still waits.

**Cost.** Such a deal is split, where a peer of format 6 would have let the holder apply it.

**Test.** `TestACutHolderNamesADealWhoseProofAPeerOfFormatFiveHasForgotten`.
