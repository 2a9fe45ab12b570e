# `batch` exited with 0 though a line was not known to be applied

**Found by** reading the verdict, while making the exit code 0 mean that every line was applied.

**How it showed.** A line committed on its root, and another of its ledgers stayed down until the run gave up. The outcome said that it was not applied, but the exit code was 0, and the run was recorded as ended.

**Cause.** The verdict counted a commit as done unless its root had forgotten it.

**Fix.** Such a run exits with 5, and has not ended, so the same command waits for the line again.

**Tests.** `TestABatchWithACommitThatIsNotAppliedIsNotFinished`, and the search in `internal/ops/batch`.
