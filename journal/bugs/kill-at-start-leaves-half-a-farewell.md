# A kill during a start left half a farewell

**Found by** `TestACutBarsTheCallsThatReceiptsShowRejected`, which failed once in CI, and then once in about 160 runs.

**How it showed.** A validator was killed just as it started after a clean stop, and lost its folder. `recover` then called its farewell damaged, and did nothing.

**Cause.** A start first writes the mark again with the same count, and that deleted the farewell file by file while it still held.
Our first guess was that a whole farewell had made the cut needless, but the test passes when the validator is never started.

**Fix.** A farewell is deleted only once the count has changed.

**Cost.** None.

**Test.** `TestWhichFoldersAreStale`, in "a start that ends before the count has risen".
