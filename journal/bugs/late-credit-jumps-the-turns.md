# A later branch's credit jumped the turns, and a covered deal was rejected

**Found by** a tester of 2ec11019, who compared random trees on real processes with a model of the turns. e06120f6 has it too.

**How it showed.** A pool has 10. Two branches call another ledger, and then one debits 30, and the other debits 10 and credits 50. That commits. With a third branch that only credits 20, it was rejected for good.

**Cause.** The third branch passed the two that were away. The first then took all 30, where it should have been short and let the second go. We had assumed that an early credit can only help.

**Fix.** A segment notes when a later branch has already moved its balance the other way, and that travels up with its reports and its result. A tree that is stuck with such a note is run again with a round for each turn, and only that run can reject it.
Our first attempt kept the note on the ledger, and missed a branch that ends up short on another one. Running again as soon as two changes cross would be exact, but would slow every tree whose last branch funds the others.

**Cost.** A true overdraft whose credits and debits cross takes a round trip for each turn. A tree may commit thanks to an early credit, as before. That does not depend on timing, and the order is a real one.

**Test.** `TestABranchThatIsPassedWhileAwayCostsNoDealItsCommit`, and `tools/faults/late-credit-jumps-the-turns.sh`.
