# `validator backup` reports success for a rotten state

**Found by** a model that tested the fix for a hang on the same folder, on real processes.

**How it shows.** For a stopped folder with a rotten table, the command names "the checkpoint of block 0" and exits with 0. Its file replaces a sound one, and cannot restore alone.

**Cause.** `backup_stopped.go` dropped the error from reading the state's record, and read nothing else.

**Fix.** The state and the history are read through, and damage is named among what the backup lacks. Such a backup replaces no earlier one. Nor does one that ends at an earlier
block, as that of a new disk does. Under a new name it is still written, since it may be all that is left.

**Cost.** Both are read twice. The engine's log is not checked, so a backup with a rotten log restores only its checkpoint. `verify-backup` finds that.

**Test.** `TestAWorseBackupReplacesNoSoundOne`, and `tools/faults/rotten-state-is-backed-up-in-silence.sh`.
