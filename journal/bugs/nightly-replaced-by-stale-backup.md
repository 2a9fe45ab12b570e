# The nightly job replaced a good backup with one from near the genesis

**Found by** a model that tested the operator's tools.

**How it showed.** A validator was catching up on a new disk when the manual's nightly job ran. Both commands passed, and a backup of block 1,511 was replaced by one of
block 6. A ledger that was restored from it lacked a confirmed sale.

**Cause.** A running validator gave its last checkpoint, however old. Such a backup has no block log, so `verify-backup` cannot see what it lacks.

**Fix.** A running validator refuses unless it has kept up with a new block in the last minute, on its present state. That also ends the nightly passes of one that is cut off.

**Test.** `TestAValidatorOnANewDiskGivesNoBackupUntilItHasCaughtUp`.

**Cost and limits.** A validator whose ledger has had no quorum for a minute must be stopped to be backed up. A stopped validator's folder is still copied however old it is.

[Shipped backups](../shipping.md) have since replaced the nightly job.

## When the validator had stopped

A model that tested backups noted that the job still accepted a validator that had stopped half way through a rebuild. That folder must be copied, since it may be
all that is left, and it is sound. So the manual's job now goes on only if `backup --json` says that the validator was running. `TestOperating` runs the job again on a
stopped validator, and failed before the change because the last backup was replaced.
