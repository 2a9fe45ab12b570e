# A distant follower fell ever further behind

**Found by.** A tester of [the fix](quiet-follower-keeps-old-size.md) that caused it, 101b29dc. No release had it.

**How it showed.** With a round trip of 300 ms to a healthy ledger, a follower was 14 s behind after 40 s in Go, and 45 s in TypeScript. It gave no error.

**Cause.** Each stretch waited a round trip to hear that its epoch lasts. A stretch ends wherever any of the f + 1 feeds ends a page, and each feed sends a page every 400 ms,
however far behind its reader is.

**Fix.** One hearing serves for every page that had arrived before it began. That is as safe as a hearing for each, since the epoch still lasted after their validators had spoken.
A page that arrives during a hearing waits for the next.

Only three pages of a feed are read ahead, and it may take two hearings to pass them. So after a hearing of over 600 ms the follower leaves its feeds, and gets all that has come
meanwhile in one page. Reading further ahead would only move that limit, and let a liar fill more of the reader's memory.

**Cost.** A follower that is over 600 ms from a quorum opens new streams for each stretch.

**Test.** `TestADistantFollowerKeepsUp`, `distant.test.ts` and `tools/faults/distant-follower-falls-behind.sh`.
