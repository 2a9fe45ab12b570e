# `batch --csv` replaced the calls, or left an old report

**Found by** a model that tested the clients (also `batch-gives-up-with-no-outcomes`).

**How it showed.** `batch - --csv F < F` replaced the file of calls. A run that gave up in its check reported no line, and left the last run's outcomes in place.

**Cause.** Only a named file was compared with `--csv`, and a failed check returned before anything was reported. The folder was not synced after the rename.

**Fix.** `--csv` replaces only an earlier report or an empty file, which also covers a pipe. The old report is removed before anything else is done. A run
that gives up in its check reports each line as `not_sent`, and exits with 5. The folder is synced, for statements too.

**Test.** `testABatchWithFailures` and `testABatchWhoseLedgerGoes` in `cli`. No test cuts the power after the rename.
