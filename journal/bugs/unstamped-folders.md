# Folders of an earlier release were judged by a guess

**Found by** a tester of e06120f6.

**How it showed.** Five machines that were rebuilt from images older than the upgrade went on from there, and an id committed twice. At a second try of the upgrade, seven current folders were stale for good.

**Cause.** A log with no stamp was sound if the key had no mark, and stale if it had one.

**Fix.** It is stale in both cases, until sound seats heal it, or every other seat has shown that it has no later checkpoint. If the key has a mark, the folder must also have blocks from after that was written. [The design](../sound-only-on-proof.md) says what is left.

**Cost.** A ledger that leaves 397c831 all at once needs all its seats, or `validator mark-latest`.

**Tests.** `TestCopiesFromBeforeFoldersHadStampsBeginNoSecondHistory`.
