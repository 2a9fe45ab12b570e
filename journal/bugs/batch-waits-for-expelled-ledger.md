# A batch could not be finished once a participant had gone

**Found by** a model that recorded requests under faults.

**How it showed.** With `--parallel 1`, the first line committed and its participant was expelled. Every rerun waited for that line to be applied, and never sent the others.

**Cause.** A line kept its place until it was applied.

**Fix.** It gives up its place two seconds after it was saved. The run still waits for it at the end, until its timeout, and reports it as committed but not applied.

**Test.** `TestALineThatIsNeverAppliedMakesWay` in `internal/ops/batch`.
