# `review` named the wrong leaver

Found by a tester of e06120f6.

**How it showed.** On a ledger of format 4, a seat had changed hands. `review` of its next rotation named the holder before last.

**Cause.** It looked for handovers only if the proposal named a later epoch, and those of format 4 name none.

**Fix.** It always looks before it shows a change of seats or sites, and names the epoch that it shows.

**Cost.** With no connection, such a review takes up to 3 s longer.

**Test.** A ledger in format 4 now [takes only its switch](../only-new-formats-run.md), as `tools/faults/review-names-wrong-leaver.sh` shows.
