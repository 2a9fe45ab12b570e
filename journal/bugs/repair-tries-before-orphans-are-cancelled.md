# A repair tried a lost payment before the orphans were cancelled, and lost it for good

**Found by** a tester of aaef3301, with only the documented steps and the example's HTTP bank.

**How it showed.** A restored bank had holds that had since been cancelled, and had lost a payment that used that money. One repair cancelled
the orphans and tried the payment again. The try arrived first, and was answered `busy`. An id keeps that answer, so the seller was never paid.

**Cause.** The ledger listed the cancels and the try in one block, and a page's orders may be carried out side by side.

**Fix.** A repair's try is listed only while its port has no other order under way (`RepairsTryAlone`). Waiting only for the repair's own
cancels would have left the same race with any deal that was open when the port stopped.

**Cost.** An order that cannot end, such as that of a deal in doubt, holds up the repair until it has been decided or written off.

**Tests.** `TestALostOrderIsTriedOnlyOnceTheOthersHaveEnded`, and `tools/faults/repair-tries-before-orphans-are-cancelled.sh`.
