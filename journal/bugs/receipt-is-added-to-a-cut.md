# A receipt was added to the file of a cut

Found by a tester of the fix.

**How it showed.** `call --receipt a.cut` left that cut unreadable.

**Cause.** Each of a cut's fields is also a receipt's.

**Fix.** A file of receipts names its ledger before any handovers.

**Test.** The receipts of `TestMembers`.
