# An emptied storage hid the loss of old history for an hour

**Found by** a tester of 2df453c6.

**How it showed.** With `local_history_mib`, each validator's storage was emptied in turn, with a clean `health` in between. All old history was lost.

**Cause.** The shipper left that history to the archive, which listed its storage only every hour.

**Fix.** A shipper that finds a new shelf, or less history than before, has the archive list it at once.

**Cost.** None. A loss in another validator's folder alone is still noticed only by the hourly list, or by a reader.

**Test.** `TestHistoryIsCopiedAgainSoonAfterItsStorageIsEmptied`, and `tools/faults/emptied-storage-hides-lost-history.sh`.
