# A seat that was still starting was never told of a put-back

**Found by** `TestABackupStopsALedgerThatWasPutBackAndHasChangedASeatSince`, once, under the race detector on a crowded machine.

**How it showed.** Four validators stopped on the word of the backup. The fifth ran on alone, not ready, and with no word of why. It could make no block.

**Cause.** A validator that had to stop gave its links 200 ms to carry the reason. Just after a start, a link may not be up, or is being made again to show handovers.

**Fix.** It goes on telling the others until they say that they are stopping too, or for 5 s. On real validators, a seat that was started a second after the others had found
the lost block then stopped with them. That run is not kept as a test, since it rests on the real clock.

**Test.** `TestAValidatorThatMustStopWaitsForAQuorumAndForEachSeatThatItHasHeard`.
