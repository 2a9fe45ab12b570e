# A long list or a slow link ended shipping for good

**Found by** a tester of e06120f6.

**How it showed.** After a restart with 100 days of history, or on a link of 100 kB/s, nothing was ever shipped. One stalled download hung `recover`
for ever.

**Cause.** Each caller chose a deadline for a whole request, which was a minute or none, and each try began again.

**Fix.** Package storage gives a request up only when it makes no progress, and the callers have no deadlines. The kernel buffers little of an
upload, so that its progress shows. History is listed apart from the log.

**Test.** `TestARequestLastsAsLongAsItMakesProgress`, `TestADownloadThatBreaksOrStallsIsMadeAgain`,
`TestNeitherDeletesNorTheListOfHistoryHoldUpShipping`, `TestHistoryMovesToStorageOverASlowLink`.

**Cost and limits.** A server that trickles bytes is waited for.
