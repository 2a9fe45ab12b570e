# A validator that was slow to start exported a state without its confirmed calls

**Found by** a model that traced why `TestValidatorsThatRestartWithoutAQuorumShowWhatTheyHad` had failed on a starved machine.

**How it showed.** In the test, a validator answered `Inspect` and then refused `Holds`. On real processes, with a second added to each sync, a restarted validator's
first `export` had none of twelve confirmed calls. The fault came with [an earlier fix](holds-refused-after-restart.md), and was never released.

**Cause.** A validator answered operators once it had published no block for 6 s, counted from when it began to listen. So if it took that long to open its state or to
replay one block, it answered from its checkpoint, or from the middle of its log. That could also happen on a ledger that had a quorum.

**Fix.** It must have executed its log up to the last block that its archive has. The 6 s count from its last executed block, or from when its log was opened.
The same case on real processes now exports all twelve calls.

**Test.** `TestAValidatorShowsNothingFromTheMiddleOfASlowReplay` and `TestTheTimeThatAValidatorTakesToOpenItsStateDoesNotStrandIt`. Both failed before the fix.

**Cost.** After a slow start, the first answer comes later. A validator with a hole in its log, below a block that it had certified, refuses until a peer has filled that.
