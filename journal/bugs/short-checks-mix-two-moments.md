# Short branches on two ledgers were checked at two moments

**Found by** a model that tested the [fix before this one](stale-short-rejects-covered-debit.md). We had seen the gap, and wrongly thought it too narrow to meet.

**How it showed.** Two accounts on two ledgers held 10 between them, and a deal swapped 10 each way in parallel branches, so it commits in every serial order.
While another member moved the 10 to and fro, about 20 of 96 such deals were rejected for good as `insufficient`. One branch was eight calls deep.

**Cause.** Each branch was judged again when word reached it, and at each of those moments the money was on the other side.

**Fix.** A short segment notes how much room it needs, and any other tree's change that makes as much marks it for good. A tree is rejected only if none of its
short segments is marked. They were then all short at one moment. An index by the room needed keeps a credit from looking at segments that it does not cover.

**Test.** `TestAShortBranchIsJudgedAgainBeforeItsTreeIsRejected`. On real processes, 77 of the 96 deals then committed, and none was rejected.

**Cost.** The other 19 ended as refused, which is retryable. A credit that later aborts also marks a segment, and so costs its tree a retry.
