# A line that a cut had lost had two kinds of error

Found by CI.

**How it showed.** `TestALineWhoseCommitIsLostFailsItsBatch` failed in most runs.

**Cause.** Either the client or the batch notices the cut first. The batch's error had the right code and no cause, and `client.Lost` went by the cause.

**Fix.** `Lost` goes by the code too.

**Test.** `TestABatchPassesNoLineThatACutHasLost`, which always takes the second way.
