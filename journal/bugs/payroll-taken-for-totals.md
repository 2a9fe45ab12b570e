# `batch` refused ordinary payrolls as totals

**Found by** a model that tested the [wider search for totals](batch-sends-totals-row.md), which caused it.

**How it showed.** A payroll with no ids was refused if Suma Rao had the same salary as one colleague, or if an employee's second row said "lump sum". Nothing was sent.

**Cause.** In a group of two rows, "is the sum" means only "is equal", which a period or an employee's number always is.

**Fix.** Two rows count as a payment and its total only if all their numbers are equal, and the cell that they share is not a number.
That is now part of [the one rule for rows with a word for a total](batch-pays-subtotals-by-spelling.md).

**Test.** Two cases of `TestARowOfTotalsIsNotACall`.

**Cost.** A column of small numbers, such as grades, can still look like runs with their sums, by the manual's last rule. The finder saw that in about 1% of short random files with no ids.
