# A root that had yet to be heard let arrival decide

**Found by** a tester of e06120f6, as a lead. We have shown it only in a test.

**How it showed.** A deal that fits in the order of its starts was rejected as `insufficient`. Its root had just been registered, and the call came by a ledger of format 4.

**Cause.** A peer whose format was not yet known counted as one of format 4, and the debits of such a root's trees are not weighed.

**Fix.** They are weighed unless the root is known to be in format 4. Competing branches are then refused, and the call is retried.

**Cost.** Such a deal waits until its root has been heard.

**Test.** `TestBranchesOfARootThatHasYetToBeHeardLeaveNothingToTheirArrival` in `internal/ledger`.
