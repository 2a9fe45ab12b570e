# A financing with a full advance measured an insurer's capacity, in Harbourline

**Found by** a model that tested access and privacy.

**How it showed.** A buyer with no money made dry runs of a financing whose advance was its price. The rejection named the insurer's capacity above some price, and the
buyer's balance below it. Apart from that, the tree of an insured sale showed whether its insurer had less than a million dollars left, which was a known issue.

**Cause.** [The earlier fix](dry-run-reveals-payees-balance.md) took the buyer's share first, and that can be zero. In a sale, the insurer chose its route by its own capacity.

**Fix.** Both changes are in version 2 of the contracts, which has not been released. Version 1 does what it did.

- A financing is paid for before it pledges, unless the buyer has its share, the premium and the price, which is the most that a duty can be. At first it paid in two debits,
  which made [financings starve each other](financings-starve-each-other.md).
- An insurer first has the bank take the premium of an unpaid sale. The bank declines if the buyer seems to lack the price, and the registry then applies again after the payment.
  Nothing before the debit of the capacity depends on the capacity.

**Tests.** `TestAFullAdvanceTellsABuyerWithoutTheMoneyNothing`, `TestASaleDoesNotShowThatItsInsurerIsNearlyFull` and `TestASaleThatIsPaidForRunsAlikeWhateverItsInsurerHasLeft`
in `harbourline`. On real processes, the reasons and the trees differed on either side of the capacity before, and are now the same.

**Ways not taken.** Taking only the premium first would let a buyer try about 330 times what it has. Paying first in every insured sale would put its two branches end to end.

**Cost.** The result of a premium's charge now returns through the insurer, which is one more message, on the shorter branch unless the sale is in USD. With 50 ms between ledgers,
one run of the standard mix before and one after showed no rise in any deal's median. On three overloaded cores, under faults, the median was about a tenth higher in three pairs of runs.
A financing whose buyer has little cash takes one more round trip. Banks must move to version 2 before registries do.
The order of a deal's steps shows the seller whether the buyer has about the price, on terms that the buyer has signed.
