# A ledger did not wait for the backup of a new observer

**Found by** a tester, as a lead.

**How it showed.** An observer was the only shipper. The validators started from a checkpoint that was older than its admission, and made blocks without
its report. Had they been put back, nothing would have stopped a second history.

**Cause.** The wait covered only those noted shippers that the state knew, and its first round came before the admission had been replayed. The shipper was then struck from the note.

**Fix.** Every noted shipper is awaited, known or not. One that the state does not know is forgotten only when the wait is over.

**Cost.** A whole ledger that stops just as a shipper leaves, before the note is rewritten, waits the full 30 s once.

**Tests.** `TestALedgerWaitsForTheBackupOfAnObserverAdmittedSinceItsCheckpoint` and `TestAShipperIsAwaitedBeforeItsAdmissionHasBeenReplayed`.
