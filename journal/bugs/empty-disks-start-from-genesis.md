# Seven empty folders founded the ledger again

**Found by** a model that tested backups and restores.

**How it showed.** All seven validators came back with empty folders, as when a volume is not mounted. They imported the first state, reported ready, and committed an id
a second time. Folders that were put back by hand did the same from their old state.

**Cause.** An engine votes once four others have said how far the ledger has come, and validators that had all forgotten answered each other.

**Fix.** A mark beside each key shows that a folder is stale, and a stale validator counts only the answers of others that are not. See [the design](../shipping.md#folders-that-are-empty-or-old).

**Test.** `TestStaleFoldersBeginNoSecondHistory`, `TestWhichFoldersAreStale`.
