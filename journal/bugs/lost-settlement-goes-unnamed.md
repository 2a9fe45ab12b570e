# Nobody named a ledger that had lost its settlement of a lost commit

**Found by** the simulator of cuts, in seed 1628 with expiry, rivals and settlements.

**How it showed.** A root lost a commit, and learned of it from a participant that had settled it. That participant was then cut to before the deal. The root named only itself as lacking it.

**Cause.** The root keeps a copy of what it learns, under the number of the batch that had the commit. A settled commit came in no batch, so the copy counted as expired and was never written.

**Fix.** The root records it under its next batch to that peer. A state without the settlement lacks that batch too, and so is sent the record.

**Cost.** One record for each report. Both ledgers must be in format 6, since one in format 5 would take that record for an abort.

**Tests.** `TestALedgerThatLosesItsSettlementOfALostCommitIsNamed` and `TestSeedsThatHaveFoundBugs`.
