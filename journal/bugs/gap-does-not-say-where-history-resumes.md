# A reader at a gap in history was not told where it resumes

Found by a tester of e06120f6.

**How it showed.** An observer was down for longer than the validators keep history. Its readers then stopped with `unavailable ... height 83: EOF`.

**Cause.** The archive passed on the error of reading the empty file that marks a gap.

**Fix.** The error names the next block that the archive has. It is still `unavailable` and not `pruned`, since nobody chose to lose those blocks, and `recover` may bring them back. That costs nothing.

**Test.** `TestGapLeftByASnapshotIsAnError`.
