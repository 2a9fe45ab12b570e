# Anyone with the bytes could have a rejected call run after a cut

**Found by** a model that tested b4049aa6.

**How it showed.** A signed payment was rejected, and a cut lost that block. Another member submitted a copy of the file, and it committed. Its signer had not even accepted the cut.

**Cause.** Only the request around a call said which cut its sender had accepted, and nobody signs that.

**Fix.** A call [names its root's latest cut under its signatures](../signed-cuts.md).

**Cost.** After a cut, drafts are signed again, and programs from before format 7 make no more calls on that ledger.

**Tests.** `TestACutUndoesNoWithdrawal`, `TestNoCallThatACutHasRevivedRuns` and `tools/faults/stranger-replays-rejected-call-after-cut.sh`.
