# A validator that restarted under overload computed other headers

**Found by** a run on seven machines at 2d068a52. London was cut off for a minute at 10,000 deals a second, and the ledgers were deep in overload. No release has the bug,
since only format 5 has [guesses](../forecasts.md).

**How it showed.** Both London seats of `customs` leapt to a checkpoint, executed 83 blocks, computed the same wrong header, and stopped. The leap was suspected, but a plain
restart does the same. Had a quorum restarted from that checkpoint, a reader could have voted without its lock.

**Cause.** A tree that has nothing left to run after four seconds is parked: its holds go to the store, and checkpoints leave out both its holds and its waits. Such a tree once
had no waits. But a reader that has run ahead of a waiting writer has finished its segments, and is still in line for its lock. A restored ledger lost that wait, and the pace of
its line if it was the first.

An audit found a second way. When a root's clocks were behind, its trees were refused as the block's votes were cast. That cancelled a guess after the block's last settling,
so the waiters behind it were looked at in the next block, and not by a restored ledger.

**Fix.** Both places now ask whether the tree is unfinished, and not whether it has segments.

**Why no test saw it.** The simulator has a replica that restarts before every block, but its guesses seldom wait for long. It also compared only headers and checkpoints, and two
checkpoints that omit the same thing are equal.

**Tests.** `CheckRestored` in the testbed compares the memory of a running ledger with that of a restored one, and lists the fields that may differ. A new field is compared unless
it is listed there. The ledger's tests, both simulators and `TestARestartChangesNothingInDeepOverload` in `internal/scenario/inmemory` use it. That test takes flags for other
mixes and seeds. The two cases are `TestAGuessThatWaitsForLongSurvivesARestart` and `TestAGuessForARootThatIsBehindLeavesNothingForTheNextBlock` in `internal/ledger`.

On real processes, `hot-row` at 600 deals a second with 1.1 s between ledgers and four restarts of a seat of `customs` stopped that seat before the fix, and passed its audit after it.
