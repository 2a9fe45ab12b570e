# History moved to storage while a live backup was reading it

**Found by** a tester of e06120f6, from a failure of `TestHistoryInStorageIsServedAcrossARotationAndARecovery`.

**How it showed.** With `local_history_mib`, `validator backup` of a running validator failed now and then. With the backup paused for 3 s, it failed 14 times in 17.

**Cause.** The backup chose its first block, and the archive then dropped that block's file from the disk.

**Fix.** Nothing moves to storage while a backup runs.

**Cost.** A stalled backup keeps history on the disk until it ends.

**Test.** `TestNothingLeavesTheDiskDuringABackup` in `internal/validator/archive`.
