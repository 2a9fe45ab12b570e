# An order that was open at two cuts was paid twice

**Found by** a tester of 356aa418, with `open-order-is-paid-twice-after-cuts.sh`. The seller had 300 for two titles of 100, and the audit reconciled.

**Cause.** The audit found nothing wrong with a try that was confirmed outside, and no repair used up such a deal's id.

**Fix.** The deal of every order that is open at a cut waits until that order has ended. The audit names a try that is confirmed, and its repair splits the deal.
See [the design](../paid-calls-wait.md), which has the cost.

**Tests.** `TestAnOrderThatIsOpenAtCutsKeepsItsDealUndecided` and `TestAnAuditFindsEachDifference`.
