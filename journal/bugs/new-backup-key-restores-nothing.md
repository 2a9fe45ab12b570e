# After a new backup key or node key, the backup restored nothing

**Found by** a tester of e06120f6.

**How it showed.** With a new `backup_key`, or new keys for an observer, the backup was called current, and `recover` with the keys in use found no
sound checkpoint.

**Cause.** Checkpoints were counted by their names, whoever had signed or encrypted them.

**Fix.** The shelf's label names both keys. When either differs, only a checkpoint above all that the shelf held counts. The key's file is read at
each listing, so a key that is replaced without a restart is covered too.

**Test.** `TestABackupBecomesWholeAgainByItself`.

**Cost and limits.** A shelf without a label gets one new checkpoint after the upgrade. Its height is reported as 0 until then.
