# One error from a signer ended a validator

Found by a tester of b4049aa6.

**How it showed.** Node keys were behind a signer that returned errors for 0.3 s, as during an HSM's failover. Each such validator exited.

**Cause.** The engines and the block path took any failure to sign for a reason to stop, as they do a failure of the disk.

**Fix.** The driver asks the key again until it signs, and `health` shows the error meanwhile. To the other seats that is a pause, which
they already tolerate. We did not let the seat go on and leave its signatures out: if three seats left out their shares of one block, that
block could never be certified. The price is that the validator falls behind while its key fails, as it does when its key hangs.

**Test.** `TestASignersErrorsCostOnlyThatSeatsVotes`, on both engines.
