# A live backup ended at a bad record, and exited with 0

**Found by** a model that reviewed the use of libraries.

**How it showed.** Two bytes were changed in a running validator's last segment. Its next backup had the history only up to there.

**Cause.** Any error of the record reader was taken for the end of the segment. Earlier segments were not read at all.

**Fix.** Every segment's records are counted against the heights that it should hold before it is sent. A shortfall fails the backup, and has the
segment copied again. The cause reaches the command in a trailer.

**Test.** `TestAnExportFailsAtDamageInAnySegment`.

**Cost and limits.** Each segment is read twice. A running validator refuses an earlier release's `backup` command, which would not read the trailer.
