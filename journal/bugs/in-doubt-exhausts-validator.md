# One `in-doubt` took a validator to 2 GiB

**Found by** a tester of 356aa418.

**How it showed.** About 100 deals each held 4,000 inserts and waited for 64 calls. The validator that was asked went from 582 to 2,102 MiB, and
the command timed out.

**Cause.** The sentence that says what a tree waits for named every call, and was built again for each hold. Replies were cut by count alone.

**Fix.** The sentence is built once for each tree, names each thing once, and counts those after the fourth. Replies are cut by bytes too. Only one
list of 50,000 holds or more is kept while it is sent, whoever asks. With 392,000 holds the validator went from 442 to 672 MiB, and the command passed.

**Cost.** A second long list waits for the first, and is then made again.

**Tests.** `TestAListOfHoldsDoesNotGrowWithWhatTheirTreeWaitsFor`, `TestRepliesOfHoldsAreCutByBytes` and `TestOneLongListOfHoldsIsSentAtATime`.
