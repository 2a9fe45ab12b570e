# A validator with only a later version of a contract waited, and did not stop

**Found by** a model that tested an earlier fix.

**How it showed.** Validators were given a binary that had version 2 of a Go contract and not version 1, which their ledger still ran. They logged a warning every 3 s and
never exited, though the manual says that they stop.

**Cause.** A validator with a later version took the missing one for replaced, and counted only the snapshots that it had fetched towards giving up. If three or more lack the
version, the ledger stands still and makes no new snapshot.

**Fix.** Once four other validators have answered, and have no newer snapshot to offer, every try counts, [up to ten](rebuilt-validator-blames-its-binary.md). The validator then stops and names the version, as the manual says.

**Tests.** `TestBinariesThatAllHaveOnlyALaterVersionStop`, and `TestBinaryThatHasOnlyALaterVersionWaitsWhileItIsCutOff` for what must not change.

**Ways not taken.** Counting every try would be simpler. A validator that is being rebuilt with a good binary would then exit during a partition, and blame the binary.

**Cost.** None for a validator that has the versions which it needs.

**Limits.** One that has never reached four others keeps trying, since it cannot learn what the ledger runs.
