# A thousand held deals stopped a mirror

**Found by** a tester of f8f3e02b.

**How it showed.** With one deal to a block, the mirror stopped reading a healthy ledger at about 1,000 held deals, in silence. The manual said
100,000.

**Cause.** Each block with commits on their way counted as 100 parts, since each part scanned all of those.

**Fix.** They are found by binary search, and count as the 512 bytes that they take. A mirror that is full says so.

**Cost.** An index that is made again whenever those blocks change.

**Test.** `TestDealsInBlocksOfTheirOwnDoNotFillTheSieve`, and `thousand-held-deals-stop-mirror.sh`. The later deal of that script appended to the same
log as the held ones, and so could be shown only with [a gap](mirror-shows-log-with-gap.md). It now has a log of its own.
