# A rival cut's backup replaced four sound folders

**Found by** a tester of b4049aa6.

**How it showed.** The backup of a history that had been given up was still in storage, one epoch further on than the ledger. `recover` took its state, said that the folders had been put back, and advised a cut, which dropped a confirmed payment.

**Cause.** A state from before the newest one's cut spoke against nothing, and the validator's own backup was believed.

**Fix.** A source that follows a cut which the rebuilt history has neither entered nor superseded is a second history, and [the operators choose](../two-histories.md).

**Test.** `TestARivalsBackupReplacesNoSoundFolder`, and `tools/faults/rivals-backup-replaces-sound-folders.sh`.
