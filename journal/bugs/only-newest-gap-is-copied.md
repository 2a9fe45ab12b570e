# A validator copied only the newest gap in its history

**Found by** a reading of the backfill.

**How it showed.** While no validator had the blocks of its newest gap, it never asked for older ones, although the others had them.

**Cause.** The backfill took the next gap only once the newest was filled.

**Fix.** After each round that brings nothing, it goes through the older gaps.

**Cost.** One more question to each peer for each gap, every 30 s.

**What is left.** A gap is filled only from its end. To go on below a stretch that nobody has, it would need a peer's word for where that begins, and a liar could then turn pruned history into missing history.
And a block of a past epoch is not copied if its anchor needs a header that is lost, since retired keys could have made it up. No client that knows the handover would believe it either.

**Tests.** `TestAGapIsFilledBelowOneThatNobodyCanFill`. Its first form asked for blocks without anchors, and is now `TestBlocksAreCopiedThoughTheirAnchorsAreLost`.
That and `TestTheStartOfAGapIsFilledThoughNobodyHasItsEnd` are expected to fail.
