# The backup that the manual asks for after `propose ledger` lacked that block

**Found by** a model that tested the product.

**How it showed.** A backup of a running validator, taken straight after `enact`, passed `verify-backup` and ended before the registration. The ledger then
lost every disk. Restored, it stopped as rolled back, although it had taken no call since.

**Cause.** A running validator gave its last checkpoint, and most proposals call for none. Those of a rotation do, but are written a moment later.

**Fix.** The backup waits for a checkpoint that holds every proposal and handover that its validator had executed when it was asked. No block's result changes.

**Test.** `TestALiveBackupHoldsTheLastProposalAndHandover`.

**Cost and limits.** Such a backup waits some seconds, and fails if no checkpoint comes in a minute. A validator that has yet to execute the proposal does not wait for it.
