# A parallel debit was rejected for good after another tree had covered it

**Found by** a model that checked a record of calls against the promises. The fault came with the [fix for parallel credits](parallel-debit-before-credit.md).

**How it showed.** A deal debited 10 and, in a parallel branch, drew a credit line of 100 unless that had been drawn. Every serial order commits two such deals.
When two were sent at once, one was rejected as `insufficient` while the balance was 90. That happened to 6 of 20 pairs on real processes, with no fault.

**Cause.** A segment that is short holds nothing, and was woken only by its own tree. It was judged before the other deal's credit, while its sibling read what
that deal had committed. The rejection mixed those two moments.

**Fix.** Once every branch has finished or is stuck, the tree has all its locks. Each short segment then judges its change again, and the tree is refused as a
retryable `conflict` if one might now fit. It is rejected only when all have said that they are still short. No pair of 20 was rejected afterwards.

| dropped option | why |
| --- | --- |
| judge again only the segment that is told to give up | another short branch may have been covered, and would then have gone on to cover this one |
| refuse the short tree as soon as another covers it | that word can lose the race to the root with a sibling's rejection |
| have a short segment lock the balance | any debit that is too large would then hold up every deal on a hot account |

Segments on different ledgers were judged again at different times, and that [was not enough](short-checks-mix-two-moments.md).

**Test.** `TestAShortBranchIsJudgedAgainBeforeItsTreeIsRejected` in `internal/ledger`.

**Cost.** A true rejection in a parallel branch takes one more round trip to the top of the parallel work. Commits pay nothing. The new messages are part of format 4.
