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

**What is left.** That late stop. One way to prevent it was built, and failed. Three more were weighed.

- In [the attempt](../paths/batch-after-pause.patch), a block that follows a pause sends every peer a batch, after which no lost one fits the stream.
  `TestARestoreThatHasBeenConfirmedStands` then passes. But an honest holder that returns still shows its certificate before it has caught up, and that stops the
  ledger as before. And every restart now leaves a block that peers have seen, so a backup from before a mere restart can no longer be restored. The patch has a test for each.
- An honest holder could forget a batch after some seconds. That does nothing about a liar. It also destroys the only sign that a block was lost, whose commits a
  client may have been told of, so a stop would become a silent loss.
- Waiting for all seven seats lets one faulty validator of another ledger hold up a restore for ever. The simulator counts that as a bug.
- The peer could order a notice, signed by three restored validators, after which it refuses older certificates. That needs a new input to blocks, which
  a leader must owe, and a way out for a ledger with fewer than three restored seats. And the holder's certificate would still prove that a height had been
  certified twice, so the restored ledger would have to learn to overlook that proof.

So a fix must either hear from all seven, or throw away a true proof that a certified block was lost. The stop keeps the deals, and leaves that proof with the operators.

**Cost.** A restore waits for a peer that has no quorum.

**Tests.** `TestAPeerThatHoldsALostBatchForABlockConfirmsNoRestore`, `TestAPeerThatMakesNoBlocksConfirmsNoRestore` and
`TestARestoreWaitsAMomentForTheLastTwoSeatsOfAPeer`. `TestARestartDoesNotHideThatAPeerHasConsumedALostBatch` shows the stop, and
`TestARestoreThatHasBeenConfirmedStands` is expected to fail.
