# A bucket that refused deletes got no more checkpoints

**Found by** a tester of e06120f6.

**How it showed.** After its third checkpoint the shipper shipped no other, so the next gap in the log ended the backup.

**Cause.** It tidied before each checkpoint, and gave up if that failed.

**Fix.** Tidying follows each listing, holds up nothing, and has a warning of its own.

**Test.** `TestNeitherDeletesNorTheListOfHistoryHoldUpShipping`.

**Cost and limits.** Such a shelf grows, and its lists get slower.
