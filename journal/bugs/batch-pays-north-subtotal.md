# `batch` paid a row labelled `North Subtotal`

**Found by** a model that read the [rule for words for a total](batch-pays-subtotals-by-spelling.md). Another reproduced it on a devnet.

**How it showed.** A row with an id and the label `North Subtotal` was paid if its number was out of date, although `Subtotal North` was refused.

**Cause.** The word was looked for only at the start of a cell.

**Fix.** It is also looked for at the end, in any case and with any punctuation. `Grand total` still counts only at the start, since a payment's memo may well end with it.

**Test.** Three cases of `TestARowOfTotalsIsNotACall` in `internal/ops/batch`.

**Cost.** A file in which some payments have a memo that ends with `subtotal` needs JSON Lines.
