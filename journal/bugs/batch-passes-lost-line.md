# A batch exited with 0 though a cut had lost a line

**Found by.** A tester of e06120f6.

**How it showed.** The line was shown as `unknown`, with the code `beyond_cut`, and the exit code was 0.

**Cause.** The command took only a split, and not a loss, from the wait for a commit to be applied.

**Fix.** A line's result has either as its error.

**Cost.** None.

**Test.** `TestALineWhoseCommitIsLostFailsItsBatch`.
