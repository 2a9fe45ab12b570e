# A cut past the records of a peer of format 5 leaves locks held

**Not fixed.** Found by a tester of format 6.

**How it shows.** A root is cut past the records of a peer in format 5. A healthy ledger of format 6 holds a tree that began in the unlisted period, or up to 30 s after it, and never releases it.

**Cause.** That peer cannot [deny the commit](../denials.md), since it sends no proofs but those of its records.

**Considered.** Aborting once the period is reconciled could split two healthy ledgers, as that proposal says nothing of this tree. The 30 s allow for the two ledgers' clocks.
A peer that switches could send its unfinished proofs then, which needs a new step between ledgers that are level. That was not tried.

**Test.** `tools/faults/unlisted-period-leaves-holds-for-good.sh`, which is expected to fail.
