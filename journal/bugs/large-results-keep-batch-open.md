# A file with large results could not be ended

**Found** by a tester of 356aa418, with `large-results-keep-batch-open.sh`. All 300 lines were paid, but each run exited with 1, and `--outcomes` called 256 of them `not_sent`.

**Cause.** The outcomes of 256 ids passed the limit on one answer, and `Client.Statuses` took that for the end.

**Fix.** It halves a query whose answer is too large. That costs a few more queries, only in that case.

**Test.** `TestEveryRunOfAFileEnds`.
