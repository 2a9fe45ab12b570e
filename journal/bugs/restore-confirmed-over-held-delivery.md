# A restore was confirmed by validators that held a batch from the lost blocks

**Found by** a model that tested the operator's tools.

**How it showed.** A peer was split three to four, so it held a batch that it could not put in a block. The batch's ledger lost its disks, was restored, was
confirmed by that peer, and committed 21 deals. When the peer healed, it consumed the lost batch, and the stream had forked.

**Cause.** A position showed only what had been executed.

**Fix.** It shows what is held as well. A validator's word counts only while its ledger makes blocks, since a block that is under way may have a batch that
it has never seen. Once five seats of every peer have confirmed, the others get half a second more.

A validator that alone has a lost batch, and is cut off or lies during the whole wait, can still hand it in afterwards. The restored ledger then stops as
rolled back. It used not to if it had been restarted meanwhile, since it knew a lost block only by times that it kept in memory, and the stream forked.
It now compares an older header with its archive. The runbook exports such a ledger as it stopped, so the deals that it confirmed since the restore are kept.

**What is left.** That late stop. Two ways to prevent it were weighed, and neither was built.

- Waiting for all seven seats lets one faulty validator of another ledger hold up a restore for ever. The simulator counts that as a bug.
- The peer could order a notice, signed by three restored validators, after which it refuses older certificates. That needs a new input to blocks, which
  a leader must owe, and a way out for a ledger with fewer than three restored seats. And the holder's certificate would still prove that a height had been
  certified twice, so the restored ledger would have to learn to overlook that proof.

**Cost.** A restore waits for a peer that has no quorum.

**Tests.** `TestAPeerThatHoldsALostBatchForABlockConfirmsNoRestore`, `TestAPeerThatMakesNoBlocksConfirmsNoRestore` and
`TestARestoreWaitsAMomentForTheLastTwoSeatsOfAPeer`. `TestARestartDoesNotHideThatAPeerHasConsumedALostBatch` shows the stop, and
`TestARestoreThatHasBeenConfirmedStands` is expected to fail.
