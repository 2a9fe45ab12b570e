# A commit that a cut kept never reached the peer, and was called applied

**Found by** reading `level.go`, and shown by a test of the ledger. It was not run on real processes.

**How it showed.** A root had two histories, as after a rollback, a rival cut, or a block that a liar passed off. Its peer had had the batches of one, and the cut kept the other,
which committed a deal under one of the same numbers. The peer aborted that deal. The root named no split, and said that it was applied everywhere.

**Cause.** A root sent only the records past the peer's last batch. [An earlier fix](cut-after-rollback-names-no-split.md) had stopped trusting those numbers, but only for the peer's records.

**Fix.** After its cut, a root takes a commit for delivered only if the peer has acknowledged its batch, or shows it among its records. It sends the rest as soon as it has heard those.
The peer applies each one that it still holds. Any other is named as split.

We first meant to send every unacknowledged commit at once. But the peer may have applied one under another number, and would then call it lost.

**Cost.** One more round trip before such a deal counts as applied.

**The rest, in format 7.** A peer in format 5 shows no records under those numbers, and nor does one whose records of that time are gone. Format 6 sent such a peer nothing, and called the deal applied.
The root now sends the commit anyway, and a peer that still holds the tree applies it and says so. If the peer has no trace of it, the deal stays committed, and is called neither applied nor split.

**Tests.** `TestACommitReachesAPeerThatHadAnotherBatchOfItsNumber`, and the others in `internal/ledger/unshown_test.go`.
