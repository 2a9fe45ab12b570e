# A mirror left deals out, and named none

**Found by** a reader of 356aa418's history, in c1daf2c9.

**How it showed.** When one ledger's changes began later than another's, some deals were in no table, though `records` and `balances` had their
effects. `--skip-pruned` also dropped the parts that were held.

**Cause.** A deal that may have a part which will never be read was dropped, so that no query would see half of its postings.

**Fix.** It still gets no events or postings, but it has a row in `deals`, and one in `splits` for each such ledger. Held parts outlast
`--skip-pruned`, since they can no longer spoil the listing.

**Cost.** A mirror that begins under load has a few rows in `splits` for good, which are not `certain`.

**Test.** `TestOutsideADealThatIsLeftOutIsInSplits`, and `begin_test.go`.
