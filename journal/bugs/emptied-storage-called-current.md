# A backup whose storage had been emptied was called current

**Found by** a tester of e06120f6.

**How it showed.** The storage was replaced under a running shipper. `health` was silent and the metric followed the ledger, but `recover` found no
checkpoint.

**Cause.** The shipper listed its shelf once for each start, and then believed its own counters.

**Fix.** It lists the shelf every 15 s and at a clean stop, and takes its height from that list ([the design](../backup-is-what-a-reader-finds.md)).

**Test.** `TestABackupBecomesWholeAgainByItself`, `TestSearchForAHeightThatTheBackupDoesNotReach`.

**Cost and limits.** Four lists every 15 s. A loss goes unseen for that long, or for 50 times as long as a slow list takes.
