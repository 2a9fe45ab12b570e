# The backup that the manual asks for after `propose ledger` lacked that block

**Found by** a model that tested the product.

**How it showed.** A backup of a running validator, taken straight after `enact`, passed `verify-backup` and ended before the registration. The ledger then
lost every disk. Restored, it stopped as rolled back, although it had taken no call since.

**Cause.** A running validator gave its last checkpoint, and most proposals call for none. Those of a rotation do, but are written a moment later.

**Fix.** The backup waits for a checkpoint that holds every proposal and handover that its validator had executed when it was asked. No block's result changes.

**Test.** `TestALiveBackupHoldsTheLastProposalAndHandover`.

**Cost and limits.** Such a backup waits some seconds, and fails if no checkpoint comes in a minute.

## When the validator lagged

**How it showed.** A validator that had been paused or cut off for less than a minute had yet to execute the proposal, and gave its checkpoint at once.

**Fix.** It first asks the other seats how many proposals and handovers they have executed, with a random number that their answers repeat, and waits until it has as many as four of them. Five seats always include
an honest signer of any certified block. Comparing the ledger's time with its own clock would be shorter, but is wrong by as much as that clock is.
A first attempt compared heights, and so refused the backup of a stuck validator that lacked no proposal.

**Tests.** `TestALiveBackupOfALaggardHoldsTheLastProposal` and `TestALaggardIsNotLevelOnOldAnswersOrOnTheWordOfTwoLiars`.

**Cost.** One round trip for each backup. A validator that is out of touch with a quorum gives none while it runs, where it used to for a minute.
