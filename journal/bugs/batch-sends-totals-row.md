# `batch` paid a row of totals

**Found by** a model that checked the known issues.

**How it showed.** `Total,300` paid an account named Total, and `,300` under an optional note doubled the sum.

**Cause.** Such a row is a well-formed call.

**Fix.** The sender [states the file's count and sum](../control-figures.md), and a file that differs is not sent. `TestNoTotalIsSentAndNoHonestFileRefused`
and `tools/faults/batch-pays-total.sh` show it. What follows is the guessing that this replaced, which never ended. Its tests are gone with it.

**A fix that was too narrow.** The first compared a row only with those above it, and took a label alone only in the last row. A model that tested the fixes
had `Total` paid once the sheet was sorted, and any subtotal but the first (`batch-pays-total-in-the-middle`). Every row is now judged against the whole file.

**Totals of rows that do not stand together.** A model that tested the fixes suspected, and a test confirmed, that `Total USD` and `Total EUR` under interleaved rows were paid.
So were subtotals above their groups, or with ids. Rows are now also grouped by each cell that they share, and a word for a total beside another column's value is a label.

**Labelled totals with ids.** A model that tested the clients had `Subtotal north`, `Total USD` and `Grand Total` paid from numbered sheets (`batch-pays-labelled-total-with-id`),
since a row with an id was compared with too few groups. That fix [depended on spelling](batch-pays-subtotals-by-spelling.md) and [refused honest files](batch-refuses-total-part-column.md).
We first refused every labelled row, but that also refused a column whose values are `total` and `part`.

**Test.** `TestARowOfTotalsIsNotACall` in `internal/ops/batch`.

**What stays open.** We tried refusing every row that is the sum of the others. That refused a payroll of 1000, 2000 and 3000, and a test's payments of 1, 2, 1 and 4.
Nothing in the file tells the first from two payments and their total under an unknown word. `TestATotalOfTwoRoundPaymentsWithAnUnknownLabel` shows it.
We also tried refusing a lone subtotal of the first rows if it is not round. That refused up to 1% of random files of 6 to 300 payments between 10 and 1,000, so we took it out.
A row with an id that says only `Total`, and is no longer the sum of anything, reads just as a payment to Suma does. `TestATotalWithAnIDThatNoLongerAddsUp` shows it.

**Cost.** A real payment that looks like a total must be sent in a file of its own, or as JSON Lines.
