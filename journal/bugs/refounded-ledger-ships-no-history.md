# A shipper took another history's backup for its own

**Found by** a tester of 2df453c6 for a later ledger that is founded anew, and by a tester of e06120f6, as a lead, for a rival cut.

**How it showed.** The new ledger had no backup until it passed the trial's height, and never shipped its early history.

**Cause.** Objects are named by consortium, epoch and height, and both histories have the same.

**Fix.** A later ledger that is founded in format 6 ships under the digest of its own genesis. A shipper whose shelf ends with a block from after a rival cut counts nothing up to there,
and replaces such history when it reads that back.

**Cost.** A ledger that is founded anew in format 4 or 5 keeps the old folder, so that e06120f6 can read it. Move the trial's backup away first.

**Test.** `TestALedgerThatIsFoundedAnewShipsApartFromItsForerunner`, `TestWhatWasShippedAfterARivalCutIsReplaced`, and `tools/faults/refounded-ledger-ships-no-history.sh`.
