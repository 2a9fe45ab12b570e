# A deployment during an outage stopped a mirror, and VACUUM

**Found by** a tester of 356aa418.

**How it showed.** The mirror showed no deal of a healthy ledger, said nothing, and kept a transaction open until the other ledger was back.

**Cause.** A listing was written straight to the tables, in a transaction that stayed open until every deal in it was complete.

**Fix.** A listing is gathered apart, and deals go on meanwhile ([the design](../mirror-waits.md)). The mirror names the ledger that it waits for.

**Cost.** Until that ledger is back, the rows that nobody writes are those of the old rules, and `ledgers.listed` is false.

**Test.** `TestAListingThatWaitsForALedgerHoldsUpNoDeal`, `TestOutsideAMirrorThatWaitsHasNoTransactionOpen`, and `upgrade-in-outage-stops-mirror.sh`.
