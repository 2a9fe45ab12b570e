# A CSV file that was cut inside its last cell was paid

**How it showed.** A file with the columns `id,amount,payee` ended in `bo` for `bob`. Its count and sum were right, so `batch` paid `bo`. An account `inst02:12` would become `inst02:1`.

**Cause.** The sender's figures cover every other cut. This one looks like a whole file with no last line break, which some editors and spreadsheets save.

**Fix.** A file whose last row has no line break is refused, with the text of its last cell, unless that cell is summed, skipped or quoted. At a terminal the question shows the cell instead.
We first left this open, because the rule also stops honest files until a line break is added. But such a file is truly ambiguous, and a message costs less than a payment to the wrong account.

**Test.** `TestAFileThatIsCutInItsLastCellIsNotSent` in `internal/ops/batch` cuts five files at every byte.
