# A branch through a ledger of format 4 let arrival decide

**Found by** a tester of e06120f6.

**How it showed.** Of 30 equal calls, 15 committed and 15 were rejected for good.

**Cause.** The old ledger clears a call's format, and such a call's debits were not counted among the rivals.

**Fix.** A ledger of format 6 weighs every change of a tree whose root can give turns. If a branch that cannot have one competes, the tree is refused with that reason.

**Cost.** Such a deal does not commit until the old ledger has switched. Parallel debits that are simply too large are then refused too, and not rejected.

**Test.** `TestABranchThatCannotTakeTurnsLeavesNothingToItsArrival`.
