# `recover` brought back no old history to a validator with `local_history_mib`

**Found by** a tester, who emptied the validators' storage and gave `recover` a copy of it.

**How it showed.** `recover` said that each validator had all its data. Old events stayed `unavailable`, and `health` went on asking for `recover`.

**Cause.** `recover` stopped at `local_history_mib`, and took it for granted that the validator's own storage had the rest.

**Fix.** The limit leaves out only history that the validator's own storage lists. From the first block that it lacks and another source has, all goes to the disk. The validator moves it to storage once it runs.

**Cost.** That history must fit on the disk, or the recovery fails before it changes anything. Copying the other backup into the storage avoids that.

At first it went by names alone, and [missed damaged files](recover-leaves-rotten-history-in-storage.md).

**Tests.** `TestARecoveryBringsBackHistoryThatItsStorageHasLost`, and `tools/faults/recover-leaves-stored-history-behind.sh`.
