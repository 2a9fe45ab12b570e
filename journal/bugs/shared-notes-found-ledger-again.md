# Two validators with one folder of notes overwrote each other's mark

Found by a tester of 2df453c6. The setting `notes` had brought it.

**How it showed.** Each institution gave its validators of two ledgers the same `notes`. When one ledger's folders were emptied, it began again from its genesis, and rejected a payment that had committed.

**Cause.** Every key is called `node.key`, and a mark did not say whose it was. One with only another ledger's count passed for unused.

**Fix.** A mark names its key. A validator does not start on another key's mark, and looks again before each write, so of two that begin at once, one stops at its first checkpoint.

**Test.** `TestTwoKeysCannotShareAMark`.
