# A newcomer with a retention released a leaver that kept everything

**Found by** a model that followed the leads in storage and the operator's tools.

**How it showed.** Three validators kept all history. One was replaced by a validator with `archive_mib`, logged that the history was safe, and was
deleted. Two holders are too few for a reader, so `events` lost most outcomes.

**Cause.** A seat that had filled its retention counted as having everything.

**Fix.** Five seats must still want nothing more. Besides, the keeper's successor or three seats must have all that the keeper would still have if it
had stayed: its first block, or a retention that is no smaller than its own. Seats now say in their health what their retention is.

**Test.** `TestAKeeperLeavesOnlyWhenItsHistoryWillBeKept`.

**Cost and limits.** Such a keeper stays, and warns once, until the retention is raised or its operator stops it.
