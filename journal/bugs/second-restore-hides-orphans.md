# After a second restore, the audit called orphans written off

**Found by** a tester of aaef3301.

**How it showed.** A repair had cancelled a restored bank's orphans. The same backup was restored again. The audit said that the ledger had
written those holds off, and named no orphan. So the next repair found the money held, and its payment was lost for good.

**Cause.** The ledger gave one mark to an order that was written off, and to any that was cancelled by a repair or after a cut.

**Fix.** A hold that the outside system has released gets a mark of its own (`CancelsAreMarked`), which exports keep. Members are still told
that its deal is split. Witnesses are also told that it was cancelled, and do not excuse it if it comes back.

**What remains.** The marks of format 7 do not say which they were.

**Tests.** `TestWitnessesCanTellACancelledOrphanFromOneThatIsWrittenOff`, and `tools/faults/second-restore-hides-orphans.sh`.
