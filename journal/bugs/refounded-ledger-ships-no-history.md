# A shipper took another history's backup for its own

**Found by** a tester of 2df453c6, with a later ledger that was founded anew.

**How it showed.** The new ledger had no backup until it passed the trial's height, and never shipped its early history.

**Cause.** Objects are named by consortium, epoch and height, and both histories have the same.

**Fix.** A later ledger that is founded in format 6 ships under the digest of its own genesis. In an earlier format, its shipper treats the trial's backup as [a rival's](rival-backup-counts-as-shipped.md).

**Cost.** A ledger that is founded anew in format 4 or 5 keeps the old folder, so that e06120f6 can read it. It has no backup, and warns, until the trial's is moved away.

**Test.** `TestALedgerThatIsFoundedAnewShipsApartFromItsForerunner`, `TestAShelfIsOfOneFoundingOnceItHasABlock`, and `tools/faults/refounded-ledger-ships-no-history.sh`.
