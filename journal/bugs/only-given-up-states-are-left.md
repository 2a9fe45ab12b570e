# `recover` left a ledger stopped, and no page said what to do

**Found by** a tester of 356aa418, who read a skip in the search of disasters.

**How it showed.** Machines were put back to before a cut, and every copy from before the blocks that it had given up, or from after it, was lost. `recover --cut` asked for a source that did not exist.

**Cause.** A state cannot be taken back to an earlier block, and a later cut must not bring back calls that peers and members have been told are lost.

**Fix.** No cut can follow that one, so the refusal stays. It now names the last resort, as the runbook does: an export with `--accept-damage`, which says that it has the undone calls, and a new founding.
The search checks that this export works before it ends such a series, which it still reports as skipped.

**What is left.** A rival cut that a second one supersedes might save the consortium from a new founding. That was not tried.

**Test.** `TestAStateThatACutHasGivenUpIsExportedOnlyOnTheOperatorsWord`.
