# A restore was confirmed by validators that held a batch from the lost blocks

**Found by** a model that tested the operator's tools.

**How it showed.** A peer was split three to four, so it held a batch that it could not put in a block. The batch's ledger lost its disks, was restored, was
confirmed by that peer, and committed 21 deals. When the peer healed, it consumed the lost batch, and the stream had forked.

**Cause.** A position showed only what had been executed.

**Fix.** It shows what is held as well. A validator's word counts only while its ledger makes blocks, since a block that is under way may have a batch that
it has never seen. Once five seats of every peer have confirmed, the others get half a second more.

**What is left.** A validator that alone has a lost batch, and is cut off or lies during the whole wait, can still hand it in afterwards. It must do so before its
ledger has consumed the restored ledger's own batch of that number. No ledger had seen that block, so this falls under the loss of five disks or more.
Closing it needs a request from the restored ledger that its peer orders, signed by validators who may certify nothing. That was not built.

**Cost.** A restore waits for a peer that has no quorum.

**Tests.** `TestAPeerThatHoldsALostBatchForABlockConfirmsNoRestore`, `TestAPeerThatMakesNoBlocksConfirmsNoRestore` and
`TestARestoreWaitsAMomentForTheLastTwoSeatsOfAPeer`.
