# `batch` refused a column of `total` and `part`, and a payee named Suma

**Found by** a model that tested the clients' fixes. The [fix for labelled totals with ids](batch-sends-totals-row.md) caused it.

**How it showed.** Honest files with ids were refused as having totals, in up to 20 of 20 random files. Nothing was sent.

**Cause.** One row with such a word refused the file if it equalled one neighbour, or was the sum of its neighbours in any column, even one of small quantities. In a long file some row always is.

**Fix.** The rows that use a word alike are judged together, and are totals only if at least half are sums. Equalling one row counts neither way, and a small sum beside a larger number does not count.

**Test.** `TestHonestFilesWithWordsForATotalAreSeldomRefused` in `internal/ops/batch`. Of its 1,350 generated honest files, 165 were refused before, and 18 are now.

**Cost.** Totals with ids that say only `Total` are missed if most of them no longer add up. In a file with no ids, a bare `total` or `Suma` is still refused whatever its number,
since nothing tells it from a total that is out of date. Ids, or JSON Lines, let such a file through.
