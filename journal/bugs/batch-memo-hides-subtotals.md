# A memo of `Invoice Total` made `batch` pay subtotals, and refuse honest files

**Found by** a model that read the [rule for words for a total](batch-pays-subtotals-by-spelling.md). Another reproduced it on a devnet.

**How it showed.** With that memo in every row, a subtotal with an id was paid. With the same memo, payments of 100, 200 and 300 were refused.

**Cause.** A row with a label in any column was left out of every sum, so no payments were left to add up. Other rules took the memo as a sign of a total.

**Fix.** A row is left out of a sum only if it is among the rows being judged. A phrase that every row has is ignored by all the rules.

**Test.** `TestPaymentsWithWordsForATotalHideNoSubtotal/memos` in `internal/ops/batch` had 94 of 150 files accepted before, and has none now.
`TestARowOfTotalsIsNotACall` repeats each of its cases with four such memos, and expects the same verdict as with a plain one.

**What stays open.** If only some rows have that memo it is still a label, so one chance sum refuses a file with ids. That was a quarter of such generated files, before and after.
