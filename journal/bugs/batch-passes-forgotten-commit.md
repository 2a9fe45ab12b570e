# A batch exited with 0 for a commit that its root had forgotten

**Found by** a tester of [the fix for `call`](forgotten-split-called-applied.md), as a lead.

**How it showed.** A root in format 5 answered `too_old` while a line waited to be applied. The deal might have been split, and `call` exits with 5 then, but `batch` exited with 0.

**Cause.** Only a split or a loss, of all that can end that wait, counted towards the exit code.

**Fix.** This counts as not known. The line is still shown as committed, and not as applied.

**Cost.** None.

**Test.** `TestABatchWithACommitThatItsRootHasForgottenIsNotKnown`.
