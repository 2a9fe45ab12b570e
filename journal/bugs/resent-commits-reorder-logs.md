# A cut that lost nothing shuffled a numbered log

**Found by** a tester of aaef3301.

**How it showed.** 600 deals each appended to a log on two ledgers. One ledger was cut after it had voted, and was sent the commits again. From
138 to 600 of the deals then had other places in its log than in the other's.

**Cause.** A batch's commits are kept in records of 8 KiB, whose keys ended in a random serial. They were sent again in the order of those keys.
So were the commits that a peer had not shown.

**Fix.** Both go by their places (`RecordsKeepOrder`). A record's place is its block and a count within that, so no counter is stored.

**Cost.** Nine more bytes in each record's key.

**What remains.** Records that a root has got back from a peer after a cut of its own still go by serial, if that peer is then cut too. The order
of unshown commits has no test of its own. `TestCommitsThatARootHasGotBackFromAPeerReturnToItInTheirOrder` shows the first, and is expected to fail.

**Tests.** `TestCommitsThatAreSentAgainAfterACutKeepTheirOrder`, and `tools/faults/resent-commits-reorder-logs.sh`.
