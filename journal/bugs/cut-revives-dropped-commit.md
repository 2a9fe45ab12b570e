# After its own cut, a participant applied a commit that it had dropped

**Found by** a model that tested real processes.

**How it showed.** The root had certified the deal as dropped, so its parties were to put it right. The participant lost its settlement in a cut, and then
applied the deal.

**Cause.** The root sent its record of the commit without regard to what it had certified.

**Fix.** The record says that the commit was dropped, and the participant ends the tree as it had before.

**Cost.** One read for each commit that is sent after a cut.

**Tests.** `TestACommitThatWasDroppedStaysSoAfterACut`.
