# A cut made an observer set its whole archive aside

**Found by** a tester of e06120f6.

**How it showed.** An observer that had a few blocks beyond a cut called its older outcomes pruned, although it alone had kept them.

**Cause.** The whole archive was moved if its last block was lost.

**Fix.** Only the lost blocks are moved. One that has entered a rival cut still moves everything, since nothing shows where the two histories part.

**Cost.** None.

**Tests.** `TestValidatorsThatMissedACutSetTheirLaterBlocksAside` and `TestOnlyAChoiceMakesHistoryPrunedWhateverBefallsAnArchive`.
