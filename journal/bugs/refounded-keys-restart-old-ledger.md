# A trial founding made used keys pass for unused

**Found by** a tester of e06120f6.

**How it showed.** After the same keys had served a second consortium, empty validators began the first one's ledger again, and its complete folders were stale.

**Cause.** The mark held one count, which the trial overwrote. Another owner's count was read as zero.

**Fix.** The mark has a count and a farewell for each consortium and ledger. One that replaces a lost mark says so, and such a key founds nothing.

**Cost.** 256 bytes for each consortium.

**Tests.** `TestOnlyTheLatestFolderPassesWhateverBefallsAKey`.
