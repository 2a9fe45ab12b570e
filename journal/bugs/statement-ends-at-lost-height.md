# A statement to a lost height was answered from the new history

**Found by** a tester of e06120f6.

**How it showed.** `read` gave 100 at height 14. After a cut, `statement --to 14` closed with 2.

**Cause.** Only the start of a period was checked against the cuts. That check also took only one cut's height, which is too high if it superseded a lower
one, or admitted what a cut that called itself whole had lost.

**Fix.** Every bound is checked, against the height at which its own history parts from the ledger's. A whole cut counts as one with loss if the next handover is such a cut.

**Cost.** After a cut with loss, a height at the end of a period needs `@N` too.

**Test.** `TestABoundAtAHeightThatWasUsedTwiceIsRefused`, and `cut.test.ts`.
