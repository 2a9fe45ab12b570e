# A parent overtook its first call, and a covered deal was rejected

**Found by** a tester of the [fix for early credits](late-credit-jumps-the-turns.md). e06120f6 has it too.

**How it showed.** A method starts a loan, calls a second branch, and then debits. The loan was rejected as `insufficient`, though all fits in the order of the starts.

**Cause.** The second branch passed the loan while that was away, and the parent followed it. Holds compare only paths, by which a parent is never later than its child.

**Fix.** A segment that changes a balance after awaiting a call, while an earlier call still runs, leaves the same note as an early credit. The tree is then run again before it is rejected.

**Cost.** A true overdraft of that shape takes a round trip for each turn.

**Test.** `TestABranchThatIsPassedWhileAwayCostsNoDealItsCommit`, and `tools/faults/parent-overtakes-earlier-branch.sh`.
