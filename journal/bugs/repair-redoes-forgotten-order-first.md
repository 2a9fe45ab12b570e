# A repair redid an order that a cut had forgotten before the one that funded it

**Found by** a tester of aaef3301.

**How it showed.** A cut lost a repayment, and a repair entered it. Later the bank was restored from before both payments. The repayment was
tried first, and was rejected for good.

**Cause.** A forgotten order had no turn, and so passed for one from before format 8, which go first.

**Fix.** An order whose first confirm may have been in lost blocks has the last turn before that cut, and such orders go by their ids. That also
covers one which was open at the cut. Giving each a turn as it is entered would have made their order depend on how the operators divide their repairs.

**Tests.** `TestAForgottenOrderIsInThePortsJournal`, which now expects that turn, and `tools/faults/repair-redoes-forgotten-order-first.sh`.
