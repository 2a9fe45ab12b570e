# `batch` blamed missing quotes for a title

**Found by** a model that tried the sample files as spreadsheets save them.

**How it showed.** A file with a title or a `sep=` line, and no column named `id`, `method`, `signers` or `args`, was refused with the advice to quote a cell. Nothing was sent.

**Cause.** The first row of such a file is its header, so the real header had cells in columns with no name.

**Fix.** The error also names the line that was read as the header, and says to delete it if it is a title.

**Test.** `TestATitleThatIsTakenForTheHeaderIsNamed` in `internal/ops/batch`.

**Cost.** None.
