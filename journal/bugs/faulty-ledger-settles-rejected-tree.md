# A faulty ledger and one liar can have a rejected tree settled as committed

**Not fixed.** A tester of e06120f6 found it among [the limits of settlements](../checked-settlements.md#what-liars-can-still-do).

**How it shows.** A root rejects a tree, and is expelled before a participant that has voted hears of that. A liar on either ledger reads the secret of the vote.
A third ledger, which is faulty as a whole, states that the tree committed, with a proof that is made from that secret. The participant's operators then settle it as a commit, with no guess.

**Cause.** A commit may rest on another participant's word. Only the root's certificate is beyond one liar, and a participant keeps none.

**No rule on today's evidence can fix it.** Suppose instead that the root had committed, and had reached only the third ledger, which is healthy. The settling ledger has the same state, and gets the same statements, in both cases.
It must commit in one and must not in the other.

| attempt | result |
| --- | --- |
| Commit only on the root's own receipt, statement or batch | It stopped the false commit. But ten of the first 105 seeds of `TestSettlementSeeds` failed: eight left holds that nothing could end, and two split healthy ledgers |
| Pass on the root's certified batch as it is | Not built. In a test with 20 deals in each block, all 37 batches that had commits also had other deals' calls, which the settling ledger must not see. A batch may also be five times as large as a proposal's evidence |
| Send commits in batches of their own, so that those can be passed on | We built the root's half. The ledger's tests passed, and the same load took 151 batches in place of 79. It is not merged |

**What is left to try.** The last attempt can probably be finished. A participant would keep each such batch with its certificate until its commits are finished, and give it with its statement. The settling ledger would check it as it does a receipt.
A commit that was taken in format 5, or regained after a cut, has no such batch. It would have to be a guess, or a faulty ledger could claim to be in that case. The cost of the extra batches has not been measured.

**Test.** `TestAFaultyLedgerAndOneLiarCannotCommitARejectedTree` in `internal/ledger`, which is expected to fail.
