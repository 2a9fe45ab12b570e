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

**Why no fix is possible.** A fix would have to keep three promises: a ledger makes progress while two validators of any ledger are faulty, a saved decision is applied, and
a restore that has been confirmed stands. Take two runs in which one validator of a peer says nothing during the restore. In the first it is dead, and nothing was lost. In the
second it holds a batch with a commit, from a block that five seats certified before their disks were lost.

1. Every other process has the same disk and gets the same messages in both runs. The first must be confirmed in the end, so the second is too. Waiting for all seven would
   not even do at the price of progress, since a liar can answer that it holds nothing.
2. The restored ledger then certifies other blocks at those heights, and may spend what the lost commit spent.
3. The holder shows its certificate. That commit was saved, and its client may have the receipt. It cannot be applied, since the root no longer has its own part. It cannot be
   refused without breaking the second promise, and the ledger cannot stop without breaking the third.

So only the choice of what to break is left. Dropping the batch would split a deal in silence, while the stop keeps the deals and leaves the proof with the operators.

Nor can the second run be ruled out beforehand. Five seats of the peer could be made to store each block before it counts as saved, which would cost every deal a round trip between
ledgers and stop a ledger whenever one peer is away. That is a promise to survive the loss of five disks, which calltree does not make.

**What ended it.** The argument holds only while nobody may admit a loss. A [cut](../cuts.md) is the fourth option above: the peer orders a notice, after which it refuses the old
certificates, and the ledger overlooks them because they are of an epoch that has ended. It breaks the second promise aloud, since `verify` names the cut for that receipt. The wait for
peers is gone, with the tests below. `tools/faults/confirmed-restore-stops-later.sh` wakes the holder after the cut, and nothing stops.

**Cost.** A restore waited for a peer that has no quorum.

**Tests.** `TestAPeerThatHoldsALostBatchForABlockConfirmsNoRestore`, `TestAPeerThatMakesNoBlocksConfirmsNoRestore` and
`TestARestoreWaitsAMomentForTheLastTwoSeatsOfAPeer`. `TestARestartDoesNotHideThatAPeerHasConsumedALostBatch` shows the stop, and
`TestARestoreThatHasBeenConfirmedStands` is expected to fail.
