# An old report outlived a run that found no network

**Found by** a model that tested the fixes to the clients.

**How it showed.** With a missing network folder, `batch` exited with 1, and the file of `--csv` still had the last run's outcomes.

**Cause.** It was removed only after the folder had been opened.

**Fix.** It is removed as soon as the command line has been read.

**Test.** `testABatchWithFailures` in `cli`.
