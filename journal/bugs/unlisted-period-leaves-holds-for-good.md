# A cut past the records of a peer of format 5 leaves locks held

**Not fixed.** Found by a tester of format 6.

**How it shows.** A root is cut past the records of a peer in format 5. A healthy ledger of format 6 holds a tree that began in the unlisted period, and never releases it.
That period runs 30 minutes past the last record that has gone.

**Cause.** That peer cannot [deny the commit](../denials.md), since it sends no proofs but those of its records.

**Considered.** Aborting once the period is reconciled could split two healthy ledgers, as that proposal says nothing of this tree. Leaving out the 30 minutes, which are for ids' dates, would spare only the later trees.
A peer that switches could send its unfinished proofs then, which needs a new step between ledgers that are level. That was not tried.

**Test.** `tools/faults/unlisted-period-leaves-holds-for-good.sh`, which is expected to fail.
