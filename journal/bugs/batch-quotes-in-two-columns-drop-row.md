# Stray quotes in two different columns still swallowed a row

**Found by** a model that tested the fixes to the clients.

**How it showed.** With one ditto mark in the last column and the next a column to its left, `batch` sent three of four payments and exited with 0.

**Cause.** [The first fix](csv-header-drops-payments.md) looked for a whole row's separators in the quoted cell. Here one of them was outside it, as an empty cell at the row's end.

**Fix.** The cell's separators and the row's own are counted together, which comes to two rows' whichever columns the quotes are in. Half a row's separators in the
cell are enough too, since the swallowed row may lack its empty cells.

**Test.** `TestNoRowIsPassedOver` in `internal/ops/batch` tries every pair of columns.

**Cost.** A remark that has both a line break and several separators is refused.
