# A leader that lost packets stayed

**Fixed. Found by** the workload `lossy-leader`, and by a firewall rule on a leader's machine.

**How it showed.** Deals took two to three times as long for as long as the loss lasted. No answer was wrong.

**Cause.** The leader went by its own kernel's counts, which leave out what a firewall or a proxy drops.

**Fix.** [Its followers tell it](../lossy-leaders.md) how long their links to it hold blocks up.

**Tests.** `TestALeaderHandsOverIfOnlyItsFollowersSeeItsLoss` and `TestALeaderHandsOverIfNoKernelCountsItsLoss`.
