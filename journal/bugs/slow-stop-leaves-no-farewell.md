# On a slow disk a stop left no farewell, and was called clean

**Found by** a tester of e06120f6, from a failure of `TestABackupThatMayLackBlocksStartsOnlyByACut/comet`.

**How it showed.** With every sync slowed by 350 ms, none of 28 stops on CometBFT left a farewell, and each exited with 0. A recovery then needed a cut.

**Cause.** A stop made 34 syncs in a row, 25 of them to open two Pebble databases for the copy of the log's tail. It gave up after 10 s, and `Run` dropped that error because a stop had been asked for.

**Fix.** The log is opened for reading only, and the copy is synced all at once when it is whole. In that tester's trial all 28 stops then left a farewell. A stop that gives up now returns an error.

**Tests.** The one above, and `TestAValidatorWhoseDiskHangsStillStops`, which now demands the error.
