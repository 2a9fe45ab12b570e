# A slow live backup skipped the segments that the retention dropped

**Found by** a model that followed the leads in storage and the operator's tools.

**How it showed.** A backup was held up while new history was written. It had 2 of 7 segments, and exited with 0.

**Cause.** A segment that had gone was passed over.

**Fix.** The backup fails, and says why.

**Test.** `TestAnExportThatTheLimitOvertakesFails`.

**Cost and limits.** A backup must be read faster than history is written. Holding the segments for it would let a stalled reader fill the disk.
