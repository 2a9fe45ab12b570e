# The first branch was served second

**Found by** a tester of e06120f6.

**How it showed.** A branch paid a fee, and then called a method that borrows a pool. A later branch took the pool first, and the deal was rejected for good.

**Cause.** A round of turns serves all who wait on the ledger, and a turn ends at a call.

**Fix.** From format 6 the hold notices that a later branch has gone first. If that could matter, the root [runs the tree again](../rivals.md) with a round for each turn.

**Cost.** Such a tree takes a round trip for each turn. One that fitted only because a later branch went first is now rejected.

**Test.** `TestTheFirstBranchIsServedFirstHoweverLateItReachesTheBalance`.
