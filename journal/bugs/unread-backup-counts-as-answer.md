# A backup that could not be read counted as one with nothing to show

**Found by** a tester of the fix for [machines that were put back](machines-put-back-with-marks.md).

**How it showed.** Every machine was put back, and the image had an earlier `backup_key`, or the last file of the log was damaged, or S3 refused reads for 25 s.
A payment committed twice. With the earlier key, the second history then replaced the first in the backup.

**Cause.** The shipper dropped the errors of its one look at the backup, and tried only the last file.

**Fix.** Until that look has succeeded, the backup has not answered, and the shipper changes nothing there, even at a clean stop. A request that fails is made again.
For a damaged object it takes the one before, or a checkpoint's certificate. It replaces a backup that it has no key for only if the note beside its mark names that key,
and if it started from a checkpoint that is no older than the backup. Heights alone would not do, since a second history outgrows the first.

**Cost.** Credentials that cannot read ship nothing after a restart, unless `backup_key` is a public key. An operator who restarts a validator without its old key may have to move the old backup away.

**What is left.** The ledger still waits only 30 s. A damaged log and a public key are [a later fix](public-key-ships-over-backup.md).

**Tests.** `TestNoSecondHistoryIsShippedOverABackupUnderAnotherKey`, `TestADamagedLogLeavesEarlierObjectsToAnswer`, `TestAReadThatFailsIsNoAnswer` and `tools/faults/unread-backup-counts-as-answer.sh`.
