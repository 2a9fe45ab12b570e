# A call that a port had paid was rejected after a cut

**Found by** a tester of 356aa418, with `paid-call-is-rejected-after-cut.sh`. The buyer was told to use a new id, and paid twice.

**Cause.** A stopped port refused only the calls that reached it. This one was rejected on the way, and the repair left that standing.

**Fix.** The root decides no call that a port may have paid. See [the design](../paid-calls-wait.md), which has the cost.

**Tests.** `TestACallThatAPortHasPaidIsNeverRejectedOrRefused`, and `TestNoCallThatAPortHasPaidIsDeniedOrPaidAgain` in `sim/cuts`.
