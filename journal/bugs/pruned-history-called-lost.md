# History that every validator had pruned was called lost

**Found by** a tester, before floors were released.

**How it showed.** All had pruned, the limit was raised, and a backup began in new storage. After a recovery from that, `events` gave nothing, and `health` failed.

**Cause.** A shelf had no floor, so `recover` gave each archive the floor 1.

**Fix.** A shelf's label has its shipper's floor and the [common floor](../floor-of-history.md).

**Cost.** Two numbers in a label, and an empty file in an archive.

**Left.** A validator whose limit is full learns no common floor. If it is the only source, and the limits are raised during the recovery, the others call the pruned part missing. `forget-history` ends that.

**After going back.** e06120f6 prunes without raising the floor (`WAY=back` in the script). An archive now notes the last segment that it began itself. If it finds a later one,
it takes its first block for its floor, as at the first upgrade, unless history was missing before. `TestWhatAnEarlierReleaseHasPrunedIsNotMissing` shows it.

**Test.** `TestWhatAllHavePrunedStaysPrunedAfterARecoveryFromOneShelf`, and `tools/faults/pruned-history-called-lost.sh`.
