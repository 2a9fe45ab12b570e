# A validator with the right binary stopped, and blamed it

**Found by** a model that tested [the fix for a validator that waited for ever](later-version-waits-for-ever.md), which had caused it.

**How it showed.** A busy ledger moved to version 2 of a Go contract. A validator that was started a moment later with only that version exited after 7 s, saying that it needed version 1.

**Cause.** A search that found no newer snapshot within 3 s counted among its four tries, but a busy ledger makes a checkpoint only every 12 s.

**Fix.** Such searches are counted apart, and it takes ten in a row to give up. A snapshot starts that count again.

**Tests.** `TestBinariesThatAllHaveOnlyALaterVersionStop` now also counts the searches.

**Cost.** A validator that really lacks the version stops after 30 s, not 12 s.
