# One pending page pinned every read to a validator that was cut off

**Found by** a model that tested [the fix for very slow links](pages-fail-on-very-slow-link.md), which caused it.

**How it showed.** A leader was cut off from its peers, but not from a busy gateway. The reads that it held failed after 30 s, while the other six served new ones.

**Cause.** In Go, 2 KiB that were unread on any session counted as a full link, which excused a session that owed a page. So the answers of healthy validators kept the excuse alive.
TypeScript counts only a line's own bytes, so its wait ends 5 s after the last of them.

**Fix.** Only an update that is still growing after 250 ms shows a full link. A session also loses the excuse once a later request has ended at another validator.

**Tests.** `TestAPageIsWaitedForThroughStallsButNotForEver` and `TestAPageLosesItsExcuseOnlyIfALaterQueryIsAnsweredElsewhere` in `client/internal/courier`.

**Cost.** A session that has been overtaken may stall for only 1 s, until it owes no page.
