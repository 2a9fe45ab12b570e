# e06120f6 called the backup of a cleanly stopped validator damaged

**Found by** a tester of the fix.

**How it showed.** In format 5, e06120f6 refused what `validator backup` had written of a sound folder: it names "farewell/", which is outside the folder.

**Cause.** The command reads no keys, and made one up. The stamp names the real one, so every folder seemed a peer's, and got the farewell that only a stale one needs. `recover --export` read the mark in the same way.

**Fix.** A reader with no key holds the stamp against the key that the mark names.

A stale folder's farewell is now stored under `order/replaced/`, which e06120f6 unpacks and passes over.

**Cost.** None.

**Tests.** `TestABackupWithoutKeysHasAFarewellOnlyIfTheFolderIsStale`, `tools/faults/farewell-damaged-to-last-release.sh` and `tools/faults/sound-backup-damaged-to-last-release.sh`.
