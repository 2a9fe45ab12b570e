# A CSV file that is cut inside its last cell is paid

This is open.

**How it showed.** A file with the columns `id,amount,payee` ended in `bo` for `bob`. Its count and sum were right, so `batch` paid `bo`. An account `inst02:12` would become `inst02:1`.

**Cause.** The sender's figures cover every other cut. This one looks like a whole file with no last line break, which some editors and spreadsheets save.

**Options.** The one exact rule refuses a file with no last line break, unless its last cell is summed, skipped or quoted. That also refuses those honest files, until a line break is added.

**Test.** `TestAFileThatIsCutInItsLastCellIsNotSent` in `internal/ops/batch`, which is expected to fail.
