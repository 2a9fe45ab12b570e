# A backup verified, and no ledger could run on it

**Found by** a model that tested the operator's tools.

**How it showed.** A Simplex validator was stopped while it was catching up. Its backup was called sound, and five validators that were restored from
it stayed at one block for good. So did a ledger whose lone survivor had been catching up.

**Cause.** The log holds a finalization before it holds the blocks beneath that. Five copies of such a log all wait for blocks that nobody has.
`verify-backup` never opened the log.

**Fix.** Each engine can replay its folder with no peers (`order.Replayer`), and `verify-backup` executes those blocks. It refuses a log that knows of
a block which it lacks, and one that ends before the checkpoint, as a log does just after a snapshot. `restore --salvage` writes a new log of the
blocks before the gap, and cuts the archive there. The runbook verifies every survivor's backup, so it finds a lone survivor's gap too.

**Test.** `TestTheBackupOfAValidatorThatWasCatchingUpIsRefusedAndCanBeSalvaged`. `TestOldBackupsAndBackupsOfOldFoldersVerify` covers the three earlier
releases.

**Cost and limits.** Salvage needs a flag, since it gives up blocks that are known to have been final. A plain `restore` does not replay the log,
because it must leave an earlier release's folder as that release wrote it.
