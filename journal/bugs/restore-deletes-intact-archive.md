# `restore` deleted an archive that had survived

**Found by** a model that followed the leads in storage and the operator's tools.

**How it showed.** Three validators had lost their states, and kept the only whole archives on other disks. Restoring a survivor's backup replaced
those with its short one.

**Cause.** Only `state/` was checked, and all three parts were replaced.

**Fix.** `restore` refuses if any part holds anything. The runbook says how to put an old archive's files back beneath the restored ones.

`recover` has since replaced `restore`. It keeps a validator's own history, and moves aside whatever else the folder held.

**Test.** `TestAFaultyBackupIsNamedAndChangesNothing`, `tools/faults/restore-deletes-intact-archive.sh`.
