# A run exited with 0 and left its prefix open

**Found by** a model that tested the fixes to the clients.

**How it showed.** March's run was interrupted while its commits were being applied, and exited with 0. April's equal lines, under the same prefix, passed for paid.

**Cause.** The mark that ends a prefix was sent under the run's cancelled context, and its failure was only a note.

**Fix.** After an interrupt the mark gets 10 s of its own. If it is not known to be recorded, the run fails with 1, and says to finish with `--reuse-prefix`.

**A fix that caused a bug.** At first that exit code was 5, which promises that the same command goes on. A model that tested the fix showed that the mark can arrive
later, so the second run removed the report and exited with 2 (`batch-exit-5-then-refused`). No client can know whether an unanswered mark will arrive, and the
ledger cannot tell a second run from next month's. So the run promises neither.

**What no fix removes.** A run that is killed between its end mark and its exit cannot be run again without `--reuse-prefix`. The mark is its last act, and comes only after
every outcome is final and the report is on disk. So the ledger and the disk are just as a finished run leaves them, and a second run cannot be told from next month's.

**Test.** `testAnInterruptedRunEndsItsName` and `testARunWhoseEndIsNotRecordedFails` in `cli`.
