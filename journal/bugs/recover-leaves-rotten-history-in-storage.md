# `recover` did not replace a damaged file of history in a validator's storage

**Found by** a tester of [an earlier fix](recover-leaves-stored-history-behind.md).

**How it showed.** With `local_history_mib`, an old file in the storage was rotten or empty, and `--from` named a sound copy. `recover` said that each validator had all its data, and old events stayed `unavailable`.

**Cause.** `recover` judged what the storage had by the names of its files.

**Fix.** It reads the stored files at the heights that a further source offers, and checks their checksums. A damaged one is reported, and counts as absent. The recovered validators' own folders and storages are no further source, so a plain recovery reads no more than before.

**Cost.** With a further source, a recovery reads the stored history once. If a file is damaged in every source, it now finds that, and fails unless the damage is accepted.

**Tests.** `TestARecoveryBringsBackHistoryThatIsDamagedInItsStorage`, and `tools/faults/recover-leaves-rotten-history-in-storage.sh`.
