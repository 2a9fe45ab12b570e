# A try that broke a deferred constraint was never answered

**Found by** a tester of 356aa418. The caller was told after the port's patience that the database does not answer.

**Cause.** A deferred constraint fails at the end of the transaction, outside the subtransaction that turns an order's error into its answer.

**Fix.** Such a page is halved as before. If one order alone still fails, and an empty page does not, a try is stored as `busy` without the bank's function, and an ending is answered `held`.
Checking the constraints at once would fail sound functions that rely on their being deferred. Checking them after each order, in a subtransaction that is undone to
restore their modes, would repeat all the earlier checks each time.

**Cost.** Finding the order takes a few transactions for each halving.

**Test.** `TestOutsideTroublesInTheBanksCode/deferred`.
