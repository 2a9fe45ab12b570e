# One batch with a far-future stamp let a leader pad its blocks for good

**Found by** a model that reviewed the code, in the block path's test world.

**How it showed.** After a faulty ledger had sent one batch stamped a year ahead, a leader put a megabyte of old batches in each of 500 blocks, with no complaint.

**Cause.** One flag for all peers excused every old batch, for as long as any batch waited for its stamp.

**Fix.** Batches are excused stream by stream, once in each block, and only if a leader could have proposed them before it saw that the ledger had held the stream up.
A waiting stamp is an excuse for six blocks. It costs a little more work for a block that has batches which were not consumed.

**Test.** `TestABatchThatWaitsForItsStampExcusesNoPadding`. The project's liars cannot stamp a batch, so this was not shown on real processes.
In the simulator, `TestLiarsCannotPadBlocksBehindABatchThatWaitsForItsStamp` has two lying leaders try it with a faulty ledger's batches.
