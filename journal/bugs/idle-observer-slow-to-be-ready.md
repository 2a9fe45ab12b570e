# An observer of an idle ledger was not ready for 24 s after each start

**Found by** CI on a crowded machine, where `TestAnObserverCatchesUpAfterEverySeatHasChangedHands` ran out of its 90 s.

**How it showed.** The observer had every block, and its health said that it had not caught up. The test starts one twice, and spent 48 of its usual 56 s on that.

**Cause.** A validator without a seat counted as caught up only when every slot in which it might have voted had passed, so that a newcomer can vote as soon as it is seated. The seats make those blocks at once for a newcomer, but none for an observer. It had to wait for the idle ledger's own, which come every 2 s.

**Fix.** An observer has caught up when it reaches the tip that a quorum has proved. Once a rotation names it, it waits for those slots like any newcomer. The rules for voting are unchanged.

**Cost.** An observer that is named just after its start is briefly not ready again.

**Test.** `TestAnObserverCatchesUpWithoutNewBlocksButNotAsANewcomer`.
