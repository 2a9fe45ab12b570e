# A dismissed shipper called its backup current

**Found by** a tester of e06120f6.

**How it showed.** The only shipper, an observer, was dismissed. It stayed 0 s behind, so no alert could fire.

**Cause.** Lag counted only the blocks that the shipper had been given.

**Fix.** A shipper that has had no block for a minute is that far behind, and warns. One without a checkpoint no longer logs at its stop that it has
all its blocks.

**Test.** `TestAShipperThatGetsNoBlocksIsBehind`.

**Cost and limits.** `BackupBehind` also fires while the whole ledger has stopped.
