# A long scan clashed with its own call

**Found by** a tester of e06120f6. It is what [the first fix](branches-clash-without-a-write.md) left.

**How it showed.** A Go loop started a call that wrote a key further on, and waited for it after the loop. That committed over 100 records or fewer, and was rejected as `failed` over more.

**Cause.** The loop fetched one page before the call. The next page was a new read, which nothing ordered with the write.

**Fix.** From format 6, a scan that goes on from an earlier piece sees the changes that it follows, and no others. Its first piece has already ordered it with every other branch.
Once a tree has scanned, each hold keeps what it was before each step that changed it. A loop may now also wait for one call while another writes under its prefix.

**Ways not taken.** Fetching the whole prefix before a call would fail a loop that stops early in a large book. Holding the call back until the loop ends would reject a debit that it funds.

**Cost.** About 70 bytes for each step's change to a key, only in a tree that has scanned. A loop still fails on a balance that it has itself debited with the money of a call that it has not awaited, since that has no amount to show.

**Test.** `TestALoopSeesTheWritesOfJustTheCallsThatItHasAwaited` in `contracttest`.
