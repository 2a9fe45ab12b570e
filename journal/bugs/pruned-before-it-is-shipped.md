# History was pruned before it had been shipped

**Found by** a tester of e06120f6.

**How it showed.** With `archive_mib`, an outage of the storage left a hole in the history that the backup keeps for good, and nothing said so.

**Cause.** The archive applied its limit without asking the shipper.

**Fix.** It drops only segments that the storage has, also at a start. A hole in the shipped history is a warning, raises `BackupBehind`, and fails a
dry run.

**Test.** `TestHistoryIsPrunedOnlyOnceItIsShippedOrTheDiskIsTight`, `TestALimitDropsOnlyWhatHasBeenShipped`,
`TestHistoryThatNeitherPlaceHasIsReported`.

**Cost and limits.** The disk grows during an outage. Storage that is down must cost no deal, so the limit applies again once only twice the reserve
is free. That leaves a hole, which is reported if the shelf has older history.
