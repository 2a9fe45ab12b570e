# A branch through a ledger of format 4 let arrival decide

**Found by** a tester of e06120f6.

**How it showed.** Of 30 equal calls, 15 committed and 15 were rejected for good.

**Cause.** The old ledger clears a call's format, and such a call's debits were not counted among the rivals.

**Fix.** A ledger of format 6 weighs every change of a tree whose root can give turns. If a branch that cannot have one competes, the tree is refused with that reason.

**Cost.** Such a deal does not commit until the old ledger has switched. Parallel debits that are simply too large are then refused too, and not rejected.

**Why there is no verdict.** This is argued, and nothing was built. Such a tree needs its branches run in the order of their starts. A ledger of format 4 must do exactly what 397c831 does: it sends its parallel
calls at once, drops the bit that asks for a turn, and tells stuck branches only to check and to give up. So if the parallel work begins there, nobody can give a turn. Without turns, a verdict either goes by
arrival, which was this bug, or rejects whatever might not fit, and so covered deals. That leaves a refusal. The simulator therefore switches the old ledgers of a tree that is refused so, as operators would.
It asks less there than at 397c831, where every call got a verdict unaided. From format 7 [no call goes to such a ledger](../only-new-formats-run.md).

**Test.** `TestABranchThatCannotTakeTurnsLeavesNothingToItsArrival`.
