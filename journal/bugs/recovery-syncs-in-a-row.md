# A recovery waited for hundreds of needless syncs in a row

**Found by** a model that repeated `TestABackupThatMayLackBlocksStartsOnlyByACut/comet` under the race detector, with every sync slowed by 350 ms.

**How it showed.** Every stop [left its farewell](slow-stop-leaves-no-farewell.md), but 3 of 3 runs ran out of the test's 450 s.

**Cause.** The test's recoveries made 1,356 syncs, nearly all one after another. A folder was copied and synced file by file, and Pebble synced nine times to open each scratch copy of a log.

**Fix.** `store.Clone` copies up to 16 files at once, and still syncs each and then the folder. CometBFT's replay syncs nothing, since both of its callers give it a copy that they then delete.

That left 23 of 29 runs failing. Folders were still filled in turn, with about 20 syncs each whose order matters, and every rebuilding synced a state that is usually thrown away, about 25 times.
Now the folders are filled at the same time, except for the first, whose staged parts the others copy. The rebuilt state and the copies of logs are written unsynced, and the state is synced once, before it is installed.

With every sync slowed, one run took 403 s before these changes, and one took 274 s after them, of the 450 s that the test allows. That machine did not show the failure.
At 987a8912 it [passed 50 such runs](unsteady-tests.md#repeats).

**Cost.** After one file or folder has failed, the others are still tried.

**Tests.** `TestTheSyncsOfACloneDoNotWaitForEachOther`, `TestReplayingACopyWaitsForNoSync`, `TestNoFolderWaitsForAnotherToBeFilled`, and `tools/faults/power-cut-wrecks-recovered-state.sh` for the one sync that remains.
The test that failed is unchanged. To slow its syncs, run it under `strace -f --seccomp-bpf -e trace=fsync,fdatasync -e inject=fsync,fdatasync:delay_enter=350000`.
