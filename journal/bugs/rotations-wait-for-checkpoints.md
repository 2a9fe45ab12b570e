# Rotations in a row made a whole ledger wait for its disks

**Found by** a model that reviewed the code, with seed 2957 of the whole validators and a checkpoint that cost 20 syncs. That cost had been cut to 4 in
the simulator, which hid the stall.

**How it showed.** After two rotations, no block was ordered for 1.08 s.

**Cause.** A rotation calls for a checkpoint when it is approved and another when it is sealed, and a validator stops executing at the third that is
unwritten. Each validator also waited for a random time before it wrote one. A newcomer needs the first from only three seats, so the other four
might not have begun it when the next rotation was approved.

**Fix.** A rotation's checkpoints are written at once. The simulator draws a checkpoint's cost from 4 to 20 syncs. Its seats now also offer a newcomer no
snapshot from before its approval, which is what real ones do. With writes of 0.6 s, that model alone still left a quorum waiting about 0.1 s
in each rotation, and with the fix it waits a few milliseconds.

**A bug in the first attempt.** The quicker checkpoints pruned the log within milliseconds of a handover, before the newcomer had fetched that block. It
showed in 3 of 1,500 seeds, all with logs that keep only one or two checkpoints. A rotation's checkpoints now prune nothing, and the next ordinary one does.

**Tests.** `TestRotationsInARowDoNotMakeALedgerWaitForItsDisks` adds up the waits of 64 rotations, and `TestANewcomerFindsTheBlocksOfItsHandoverInTheShortestLogs`
covers the pruning. Neither was shown on real processes.

**Not chosen.** A newer checkpoint could replace an unwritten one. But a snapshot needs three seats with the same checkpoint, and the archive's
retention counts on every one being written.

**What remains.** A quorum whose disks are slower than those of the quickest three seats waits for the difference.
