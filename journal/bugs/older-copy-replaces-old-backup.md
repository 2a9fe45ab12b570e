# An older copy replaced a backup that e06120f6 had written

**Found by** a tester of the fix.

**How it showed.** `validator backup` of a folder that was put back to block 4 replaced a file with the checkpoint of block 20.

**Cause.** The backups of e06120f6 state no time, and nothing is older than none.

**Fix.** The time is then that of the last block in the file's history.

**Cost.** Such a file is read through before a stopped validator's copy replaces it. One with no readable block is replaced.

**Tests.** `TestAnOlderCopyReplacesNoBackupThatStatesNoTime` and `tools/faults/older-copy-replaces-old-backup.sh`.
