# A payment to Total Energies made `batch` pay `Total payable`

**Found by** a model that read the [rule for words for a total](batch-pays-subtotals-by-spelling.md). Another reproduced it on a devnet.

**How it showed.** In a file with ids, `Total payable` was paid if the file also paid Total Energies.

**Cause.** The two were judged together. So the payment was left out of the sum, and it counted against the half of such rows that must be sums.

**Fix.** If such rows have at most four phrases, the rows of each phrase are also judged by themselves.

**Test.** `TestPaymentsWithWordsForATotalHideNoSubtotal/payees` in `internal/ops/batch` had 101 of 150 files accepted before, and has none now.

**What stays open.** With five or more phrases in one column the total can still be paid, as `TestATotalAmongManyPayeesWithSuchAWord` shows. We rejected
judging every phrase by itself: among many memos one is bound to be a sum by chance, and the work would grow with the square of the file's length.

**Cost.** Of 769 generated honest files with up to three such payees, 27 are refused, against 8 before. Checking 200,000 rows, half of them with one of two such phrases,
took 12 s against 7 s.
