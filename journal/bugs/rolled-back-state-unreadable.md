# The runbook had no way to read a rolled-back ledger's state

**Found by** a model that followed the leads in storage and the operator's tools.

**How it showed.** The validators stop for good, so `export` had nobody to ask. The runbook also founded the consortium again on one validator's
uncertified word.

**Cause.** A state could be read only from a running validator.

**Fix.** `verify-backup --export` writes the state as of a backup's last block. In the runbook each operator exports from its own backup, and a state
is used only if three get the same hash.

**Test.** `TestALedgerRestoredFromAnOldBackupStaysStopped` in `cli`, in place of the script, which asks the stopped validators. `TestOperating` runs
the manual's commands. A second reader found that the test exported only the genesis state of the stopped ledger. Like the script, it now looks for a call that was confirmed before the backup.

**Cost and limits.** A ledger is rolled back only if it has lost five disks or more, so three independent copies of its last state do not exist. Its
export is the word of whoever made the backup, as a restore from that backup would have been. A header's digest is of the writes, and cannot prove a
whole state. Nor can it be checked by executing the ledger again from its genesis, since blocks are pruned and history has no calls' arguments.
Only a commitment to the whole state in every header could prove it, and none was ever signed for the blocks that a backup has.
