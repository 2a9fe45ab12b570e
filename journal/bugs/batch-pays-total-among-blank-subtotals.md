# `batch` paid a row labelled `Total` if the subtotals had no label

**Found by** a model that compared two versions of the search for totals on generated files.

**How it showed.** In a file with ids, subtotals with an empty payee passed for payments. The row `Total` was then no sum of the others, so all of them were paid.

**Cause.** A grand total was compared only with the sum of all the other rows, which is twice as much if every group has a subtotal.

**Fix.** A row with a word for a total is also compared with half of that sum.

**Test.** One case of `TestARowOfTotalsIsNotACall` in `internal/ops/batch`.

**What stays open.** If only some groups have a subtotal, and it is missed, the grand total can be missed too.

**Cost.** Of 5,555 generated files with totals, 45 more are refused, and so is one more of 6,445 honest files.
