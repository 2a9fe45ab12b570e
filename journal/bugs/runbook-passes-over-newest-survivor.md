# The runbook for lost disks passed over the newest survivor

**Found by** a model that tested the operator's tools.

**How it showed.** Five disks were lost, and the one survivor that was up to date had two rotted bytes in old history. Its backup was not sound, so the runbook restored
one from 739 blocks earlier, and the ledger never came back.

**Cause.** The runbook ranked only sound backups, and `verify-backup` stopped at the missing history without saying how far the backup reached.

**Fix.** `verify-backup` executes the blocks in any case. If history is all that a backup lacks, it says so, and names the last block. The runbook counts such a backup.

**Test.** `TestNoBackupPassesWithHistoryThatIsDamagedOrYetToBeCopied`.
