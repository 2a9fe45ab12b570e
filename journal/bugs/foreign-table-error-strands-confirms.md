# One order's error from a foreign table stranded the confirms beside it

**Found by** a tester of 356aa418. The bank's function raised 08001 for one payee, and five sound sales in the same page were not paid in 60 s.

**Cause.** The connector took a list of error codes for outages, and neither ran such a page carefully nor halved it. But the bank's functions may raise any code.

**Fix.** The list is gone. A failure is an outage if the session has ended, or if a page with no orders fails too.

**Cost.** A page that fails even when it is run carefully takes one more transaction.

**Test.** `TestOutsideTroublesInTheBanksCode/codes`.
