# A healthy ledger was suspected before its round trip was known

**Found by** a model that ran `TestWholeValidatorsUnderASharpBurst`. Burst seeds 17, 96 and 175 showed it, and so did whole seeds 703345 and 705555.

**How it showed.** Clients sent 12 MB at once to two ledgers with uplinks of 100 Mbit/s, on the simulator's slowest machines, where blocks are about 300 ms apart. Nothing failed and nobody lied.
One call was refused as `unavailable` because of a ledger that was only slow. The refusal was true and retryable.

**Cause.** A peer is suspected after 1.4 s and two round trips, and a round trip that had never been measured counted as zero. In all five seeds it was the ledger's first batch to that peer. In seed 17,
each way took three blocks: the batch's certificate came a block after its execution, it missed the proposal that was being prepared, and its own block had to be ordered. Nothing was lost or sent twice.
The same symptom had been mended twice by making such blocks quicker, [here](../honest-leaders.md) and [here](held-back-acknowledgements-suspect-a-slow-ledger.md), which left the wrong assumption in place.

Distance alone showed it on real processes. With 800 ms each way between ledgers and no retries, 7 of the first 20 deals were refused as `unavailable`.

**Fix.** In format 4, a round trip that has not been measured counts as 0.8 s. The same run then commits all 20 deals.

**Cost.** A ledger that is cut off before its round trip has been measured is suspected after 3 s instead of 1.4 s. The limit of 6 s is unchanged.

**Test.** `TestAPeerHasLongerUntilItsRoundTripIsKnown` and `TestWholeValidatorsOnTheSlowestMachines` both fail without the fix. Eight transcripts and one test expect a suspicion after 1.4 s.
Their ledgers now measure their round trips first, and their times and expected lines are unchanged.
