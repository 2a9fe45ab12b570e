# A burst of megabytes on very slow machines has a healthy ledger suspected

**Open.** **Found by** a model that ran `TestWholeValidatorsUnderASharpBurst`, with `-first 17 -bursts 1`. It was one of the first 30 seeds.

**How it showed.** Clients sent 12 MB at once to two ledgers with uplinks of 100 Mbit/s, on the simulator's slowest machines, where blocks are about 300 ms apart. Nothing failed and nobody lied.
One call was refused as `unavailable` because of a ledger that was only slow. The refusal was true and retryable.

**Cause.** It has not been traced. A peer with no known round trip is suspected after 1.4 s, and a batch and its acknowledgement each wait for several such blocks. The same symptom was
[mended once before](../honest-leaders.md), in seed 22701, when the simulator's checks of signatures were cheaper.

**Test.** `TestNoBurstHasASlowLedgerSuspected` is expected to fail. It searches for a seed, since they shift with every change. `make soak` runs 200 seeds with a burst, and fails there.
