# Financings of one buyer starved each other, in Harbourline

**Found by** a model that tested [the fix for a leak of an insurer's capacity](full-advance-measures-capacity.md), which had caused it.

**How it showed.** A buyer with cash for two financings began 60, 5 ms apart, each with a full advance. Two committed, and 58 were refused as `conflict` after 13 s
where they should have been rejected as `insufficient`.

**Cause.** A financing reserved the buyer's share and the premium, and debited the duty a round trip later. The first parts of many financings used up the balance,
so each waited for the others to end. Their retries did the same. A buyer that seemed to have enough could meet this too, with more financings.

**Fix.** A financing takes the buyer's money in one debit, so none waits for funds while it holds some. If the deal is large or the buyer seems short, it learns the duty,
pays, and then pledges. Otherwise it pays last, as in version 1: that buyer has been seen to hold more than the price, so it may try the capacity with that amount.
The change is in version 2 of the contracts, which has not been released. On real processes, the 58 are now rejected within a second.

**Tests.** `TestFinancingsOfOneBuyerDoNotStarveEachOther` and `TestAFinancingPledgesBeforeItIsPaidOnlyIfItsBuyerHasTheMostThatItCanCost` in `harbourline`.
The tests of the leak are unchanged.

**Ways not taken.** Reserving the highest possible duty and returning the rest could reject a financing that its buyer can afford. Learning the duty first in every
financing would add a round trip to the usual ones.

**Cost.** A financing of over a million dollars takes one more round trip, even if its buyer has ample cash.

**Limits.** An insured sale in USD still debits one balance from two branches, as the scenario prescribes and as version 1 does. Many of those by a buyer
with cash for a few can wait for each other, and may be refused as `conflict`.
