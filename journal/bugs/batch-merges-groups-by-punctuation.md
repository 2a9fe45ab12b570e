# `batch` paid the subtotals of the groups `A+` and `A-`

**Found by** a model that read the [rule for words for a total](batch-pays-subtotals-by-spelling.md). Another reproduced it on a devnet.

**How it showed.** If the rows of the two groups were interleaved, their subtotals were paid, with or without a label such as `Total A+`.

**Cause.** Punctuation is dropped so that a label can be matched with a value, and the rows were grouped by what was left.

**Fix.** Rows are grouped both by their words and by their exact text.

**Test.** Three cases of `TestARowOfTotalsIsNotACall` in `internal/ops/batch`.

**Cost.** A few more groups are tried in a column that has several spellings.
