# A recovery waited for hundreds of needless syncs in a row

**Found by** a model that repeated `TestABackupThatMayLackBlocksStartsOnlyByACut/comet` under the race detector, with every sync slowed by 350 ms.

**How it showed.** Every stop [left its farewell](slow-stop-leaves-no-farewell.md), but 3 of 3 runs ran out of the test's 450 s.

**Cause.** The test's recoveries made 1,356 syncs, nearly all one after another. A folder was copied and synced file by file, and Pebble synced nine times to open each scratch copy of a log.

**Fix.** `store.Clone` copies up to 16 files at once, and still syncs each and then the folder. CometBFT's replay syncs nothing, since both of its callers give it a copy that they then delete.

**Cost.** After one file has failed to copy, the others are still tried.

**What is left.** Under those conditions the test now reaches its last line after about 470 s, where it took 590 s, so 23 of 29 runs still failed there. Each folder is swapped in turn, with about 20 syncs
whose order matters. With the same delay everywhere but in the recoveries, 50 of 50 runs pass.

**Tests.** `TestTheSyncsOfACloneDoNotWaitForEachOther` and `TestReplayingACopyWaitsForNoSync`. The test that failed is unchanged.
