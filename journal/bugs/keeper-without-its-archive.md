# A keeper whose archive was not mounted said that the history was safe

**Found by** a model that tested the operator's tools.

**How it showed.** It was read in the code. With an empty `archive/`, a keeper logged at once that its data may be deleted.

**Cause.** A keeper with nothing to lend did not ask the seats.

**Fix.** An empty archive counts as one that begins at the first block, so the keeper leaves only if the seats have everything that it could have had.
It also warns that it has nothing to lend.

**Test.** `TestAKeeperLeavesOnlyWhenItsHistoryWillBeKept`.
