# A ledger that had applied a deal stated that it had no part

**Found by** a tester of 2df453c6.

**How it showed.** A deal was applied everywhere, its root went for good, and one participant was cut back to its vote. That one could not settle a commit, and guessed an abort on the other's signed statement.

**Cause.** A participant forgets a finished commit, since nobody can hold it any more. A cut undoes that.

**Fix.** Once the root is expelled and another peer has had a cut, a ledger also answers from its records. Those expire, and have no proofs in format 5. So a guess about a tree that a cut has brought back needs `--checked`.

**Cost.** Such a question may read all the root's records. It does so by pages, so that blocks go on. That was not timed.

**Tests.** `TestAHolderThatWasCutSettlesAFinishedCommitAsAnotherHasAppliedIt` and `tools/faults/cut-holder-guesses-against-applied.sh`.
