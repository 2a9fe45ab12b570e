# A first deal with a ledger whose clocks were behind was applied late

**Found by** a model that tested [the fix for slow clocks](slow-clock-keeps-holds.md). Nothing was lost.

**How it showed.** A ledger was 20 s behind, and its first deal with another straddled a lapse there. It applied the commit 19 s late.
That fix's tests began with an earlier deal, which hid the case.

**Cause.** The vote came with the acknowledgement that showed the lag, but the lag was corrected only after the vote had decided the tree.

**Fix.** The lag is corrected as soon as a batch's acknowledgement is taken, so the deal is refused.

**Test.** `TestAFirstDealWithALedgerThatIsBehindLeavesNothingWaiting`.
