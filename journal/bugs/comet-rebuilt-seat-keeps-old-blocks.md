# A CometBFT seat that had rebuilt its state kept the old blocks for good

**Found by:** a model that read the changes to the ordering engines.

**How it showed.** A seat that rebuilds its state from below its log's base fetches the blocks in between again. They were never deleted.
On seven validators, a seat with `block_log_mib = 1` still had 86 MiB in `order/` a minute after its rebuild. With the fix it had 24 MiB.

**Cause.** Pruning deleted only from the base upwards, and the base is [never lowered](comet-rebuilt-seat-hides-pruning.md).

**Fix.** The first pruning after each start deletes from height 0. That also frees what earlier runs have left.

**Tests.** `TestBlocksFetchedAgainFromBelowTheBaseArePruned`.
