# A root committed a tree after it had been settled

**Found by** a model that tested the operator's tools.

**How it showed.** A tree with a long deadline was aborted while its root was down. The root returned, read the vote, and committed.

**Cause.** Nothing compared the time with the tree's lease.

**Fix.** The ledger refuses to abort a tree that has voted until its lease has lapsed, and so does the command.

**Test.** `TestNoTreeIsGuessedAtBeforeItsDeadline` on real processes, `TestAnAbortNeedsConsentAndWaitsForTheDeadline` and `TestSettlementSeeds`.

**Cost.** A guess waits for the deadline, which is at most ten minutes.
