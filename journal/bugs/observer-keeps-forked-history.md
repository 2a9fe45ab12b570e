# An observer kept the lost history below a cut

Found by a tester of f8f3e02b. The code was the same in 356aa418.

**How it showed.** The validators were put back, made other blocks, and were cut. An observer that had been down served a lost payment.

**Cause.** It set aside only the blocks above the cut, and never checked that those below were the ones that the cut had kept.

**Fix.** An archive that reaches the cut is compared with the cut's running digest at once. One that ends earlier has its last block anchored
when the blocks in between have been copied. If either check fails, the archive is set aside and copied again. We did not set aside every
archive that is unproved, because an observer may have the only copy of old history.

One that ends below a cut which [names a fork](resume-skips-fork-before-cut.md) sets aside its blocks from there on at once.

**What is left.** If the cut's drafter knew of no fork, an archive that ends below the cut is served until that gap has been filled, and for good if nobody has those blocks.
A cut whose drafter knew of a fork, but not of where it began, names the first block. An archive that ends below that cut is then set aside whole, even
if it is sound. Nothing tells it from a forked one at that time, and it is moved and not deleted, so we prefer that to serving lost blocks.
History in storage is not set aside. Its blocks are anchored as they are read.

**Tests.** `TestAnArchiveThatEndsBelowACutIsKeptOnlyIfItLeadsThere`, `TestAHistoryThatEndsBelowACutGivesUpTheForkThatTheCutNames`, and the fault script of this name.
