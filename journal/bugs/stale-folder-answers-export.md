# A stale folder answered operators

**Found by** a tester of e06120f6.

**How it showed.** On a ledger with no quorum, `export`, `holds` and `in-doubt` gave the state of a folder that had been put back, and exited with 0.

**Cause.** A validator that had replayed its log was taken to be as far on as before it stopped, whatever its mark said.

**Fix.** A stale validator is never stranded, so it answers nobody.

**Cost.** None.

**Tests.** `TestALedgerThatHasLostItsMarksGoesOnByItsOperatorsWord`.
