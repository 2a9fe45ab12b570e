# A dry run beside its shipper called the backup damaged

**Found by** a tester of e06120f6.

**How it showed.** A file of history filled up during the dry run, and the shorter copy that it had listed was deleted.

**Cause.** The reader listed once, and took absence for damage.

**Fix.** It then lists again, and reads the longer copy. Checkpoints are listed before the log and the history that they need.

**Test.** `TestAReaderFindsASegmentThatHasGrownSinceItWasListed`.

**Cost and limits.** One more list for each file that is missing.
