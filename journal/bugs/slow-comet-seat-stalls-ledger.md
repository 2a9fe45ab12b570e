# A CometBFT seat with a slow disk stopped its ledger for a minute, or said ready far behind

**Found by** a model that tested the ordering engines, and confirmed by another on real processes.

**How it showed.** One seat's syncs took 500 ms. After 40 s it was 57 blocks behind, and when two others were stopped the next call took 64 s.

**Cause.** `comet` synced each fetched block by itself, so the seat fell ever further behind.

**Fix.** The blocks of one answer are proved by the present set, saved with one sync, and only then delivered. The seat now stays about 3 s behind, and that call took 6 s.

**A second fault.** With syncs of 3 s, the seat then said ready while it was 18 s behind. News of the ledger's height had waited behind its syncs, and the driver dated it by
the delivery. Each block now says how old that news is. With syncs of 1.3 s it still said ready 9.6 s behind, since the lag was judged only at each block.
It is now judged when it is asked for, and the most was 5.7 s.

**Tests.** `TestFetchedBlocksAreSavedTogetherBeforeAnyIsDelivered`, `TestABlockSaysHowLongItsNewsWaitedInTheInbox`, `TestTheLastKnownBlockLagsIfItsNewsIsOld`
and `TestLagGrowsBetweenBlocks`.

**What stays.** A needed seat's disk still sets the ledger's pace. With syncs of 3 s the first call took 83 s, and the next 25 s.

**A lead that did not show.** Readiness was polled through eight rotations on each engine, half of them under load. Only the leavers stopped being ready.
