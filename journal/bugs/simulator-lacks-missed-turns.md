# The simulator did not know that a missed turn costs a call its age

**Found by** CI at ac77adcd, in seed 69 of `TestSeedsWithDelegates`, and seed 31 of `TestPortSeeds`, `TestLogSeeds` and others.

**How it showed.** A tree was said to have been wounded though its call was the oldest.

**Cause.** From format 8 a call loses its age if it misses its deadline while it holds a lock at its root, or on a later attempt that has reached
another ledger. After a later attempt, its submitter's other retries lose theirs too ([why](old-retries-put-off-a-default.md)). The check still went by the first age.

**Fix.** The check and the wording of the promise `Seniority` are changed, and the product is not. `sim/ages.go` applies that rule in format 8, both to the
tree that is wounded and to those that might have wounded it. Any other missed deadline must still leave the age as it was.

**Cost.** The check sees only whole blocks. It accepts either age if a lock may have been granted in the very block that ended the tree, or if
a retry or its age dates from the same millisecond as its submitter's miss.

**Tests.** Those seeds, which failed before.
