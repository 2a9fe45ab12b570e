# `batch` paid subtotals, depending on how they were spelled

**Found by** a model that tested the clients' fixes.

**How it showed.** In a sheet with ids and interleaved groups, rows labelled `Grand Total USD`, `Sub total north`, `Subtotal North`, `Total North` (the column had `north`)
and `Total in USD` were paid.

**Cause.** A row was compared with a group only if its label, less one word, was exactly the group's value. Three separate rules each compared rows that had a word for a total with a few groups.

**Fix.** One rule compares every row that has such a word with the runs beside it, with every large group, and with any group whose value it has or names, in any case.
`Subtotal` and `Grand total` are refused whatever their number, even with an id.

**Test.** `TestASubtotalIsRefusedHoweverItIsSpelled` and `TestASubtotalNeedNotNameItsRows` in `internal/ops/batch`. Of their 1,800 generated files with totals, 531 were accepted before, and none is now.

**What stays open.** A second generator, with shorter files and more groups of one row, had 83 of 616 files accepted before, and 2 now. In both, each total had an id, said only `Total` or `Sum`,
and repeated one distant payment. A refusal may also name only some of a file's totals: deleting just the named lines left one in 30 of those files, against 213 before.

**Rules that we rejected.** Refusing every row with such a word is far simpler, but refuses every payment to Total Energies and every "lump sum".

**Cost.** A payment to Suma Rao or Total Energies that happens to be the sum of its neighbours is now refused even with an id, which was 11 of 300 generated files, against 3 before.
A column that has `subtotal` as an honest value needs JSON Lines. Checking 200,000 rows, half of them with such a word, took 9 s and 514 MiB, against 5 s and 315 MiB.
