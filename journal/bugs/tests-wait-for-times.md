# Tests failed now and then, and one would have failed from a certain date

**Found by** CI, and by a tester of 356aa418 who ran the tests under five kinds of delay.

**How it showed.** `TestALeaverCanStillSignAfterACrashThatFollowsItsHandover` failed 7 times in 150.
`TestOldProposalsWorkFromFormatSixAndDraftsFromFormatTwo` failed with the date nine days ahead. Others failed under delays.

**Cause.** Set-ups relied on being quick. The first test blocked the syncs of a newcomer's copy of history, and then demanded that history.
The second held the ledgers' date fixed, and signed by the real one. Four tests needed blocks that their validators were told to prune, and
five raced a real clock.

**Fix.** Each set-up waits for the fact that it needs, or keeps its logs. Seven tests of the client run on a virtual clock. The changes are
the tester's trial fixes, and no assertion is changed.

**Left.** Other tests of the client still use real sockets with a patience of 10 s, and can starve if many share one thread.

**Test.** `tools/delays.sh` runs any test under the five delays.

**Two more of the kind.** CI failed on `TestAStateThatACutHasGivenUpIsExportedOnlyOnTheOperatorsWord`, which then failed in about one run of
six under the race detector on crowded cores. It needs a checkpoint past a cut, and waited for any checkpoint after a restart. A block that was
only replayed could make that one. It and the three other tests that need a later checkpoint after a restart now wait for its height.
`TestPlantedLossesAreCaught` has fixed times, and its judge took its origin from the real date. The test now fixes that too.
