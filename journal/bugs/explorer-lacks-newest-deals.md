# The explorer's lists left things out without a word

**Found by** a model that tested the explorer in a browser.

**How it showed.** A page that was opened after 15 s of light load lacked the newest deals and failures. Holds by key stopped at 12 for each ledger.

**Cause.** A feed began 300 blocks back, spent its allowance of entries on the oldest, and skipped to the present.

**Fix.** A feed follows from the present, and remembers the stretches that it has not read. While the ledger is not busy it reads those, the newest first.
The page says so while an unread block could hold something that belongs in the list. It counts the keys that it leaves out, and no longer says that nothing is
held when listing the keys has failed. A feed that starts again no longer lists a deal twice, and a split deal is shown as split.

**Tests.** `explorer-truth.test.ts` in Chromium, and `TestSkippedBlocksAreReadNewestFirstAndAdmittedUntilThen`.

**Cost.** After a page opens, or a load ends, it reads up to 3,000 older blocks, at about 200 entries a second for each ledger. The charts begin 2 s later.
