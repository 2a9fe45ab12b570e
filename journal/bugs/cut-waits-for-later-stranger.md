# A cut ledger waited for a stranger that was no founder

**Found by** a tester of the fix that lets a cut ledger open without a founder that never registered it.

**How it showed.** Two ledgers joined later, and only one registered the other. After a cut it stayed closed, and the command that `health` advised changed nothing.

**Cause.** Only a founder could count as a stranger.

**Fix.** Any peer that a later ledger has never heard can. As before, its operators must say so. There is no further cost.

**Tests.** `TestALatecomerOpensWithoutAnotherThatNeverRegisteredIt` and `tools/faults/cut-waits-for-later-stranger.sh`.
