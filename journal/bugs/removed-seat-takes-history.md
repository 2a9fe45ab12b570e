# A removed seat left with one of too few copies

**Found by** a tester of e06120f6.

**How it showed.** One of the two seats of five that kept everything was removed. It logged that the history was safe, and readers could no longer get it.

**Cause.** A keeper took whoever had moved into its seat for a successor with a new copy.

**Fix.** A successor counts only if it came in for the leaver, and the ledger has kept its size. Otherwise f + 1 seats must have the history.

**Cost.** Such a keeper stays until another seat raises its retention.

**Tests.** `TestAKeeperLeavesOnlyWhenItsHistoryWillBeKept`.
