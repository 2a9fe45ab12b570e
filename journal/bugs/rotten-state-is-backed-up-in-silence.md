# `validator backup` reports success for a rotten state

**Found by** a model that tested the fix for a hang on the same folder, on real processes.

**How it shows.** For a stopped folder with a rotten table, the command names "the checkpoint of block 0" and exits with 0. Its file replaces a sound one, and cannot restore alone.

**Cause.** `backup_stopped.go` drops the error from reading the state's record.

**Not fixed.** No fix has been tried. The error belongs among the parts that the backup lacks.

**Test.** `tools/faults/rotten-state-is-backed-up-in-silence.sh` is expected to fail.
