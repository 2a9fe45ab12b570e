# A backup that was taken while history was being copied had none

**Found by** a model that followed the leads in storage and the operator's tools.

**How it showed.** A rebuilt validator's nightly backup replaced a whole one of 61 MB with one of 110 kB, and both commands exited with 0.

**Cause.** Neither command asked whether the validator had all the history that it was meant to keep.

**Fix.** A running validator refuses the backup. A stopped one's backup says in its header what it should have had, and fails `verify-backup`.
`--history-from HEIGHT` accepts a loss below one height, and so does not hide a later one.

**Test.** `TestNoBackupPassesWithHistoryThatIsDamagedOrYetToBeCopied`.

**Cost and limits.** Where the oldest history is gone for good, backups need that flag. A validator cannot tell that case from one in which the
holders are down. A backup that e5075f8 made during a copy still verifies, from the block at which it begins, since nothing in it tells that from a
retention.
