# A reader at a gap in history was not told where it resumes

Found by a tester of e06120f6.

**How it showed.** An observer was down for longer than the validators keep history. Its readers then stopped with `unavailable ... height 83: EOF`. They did not get the last page before the gap either.

**Cause.** The archive passed on the error of reading the empty file that marks a gap, and that failed the whole page.

**Fix.** A page ends at the gap. The error of the next one names the next block that the archive has. It is still `unavailable` and not `pruned`, since nobody chose to lose those blocks, and `recover` may bring them back.
A statement that the validators have pruned gives the observer's failure too. None of that costs anything.

**Tests.** `TestGapLeftByASnapshotIsAnError`, `TestAStatementThatTheValidatorsHavePrunedSaysWhyTheObserverFailed` and `TestAPageEndsAtAGapAndOnlyTheNextFails`.
