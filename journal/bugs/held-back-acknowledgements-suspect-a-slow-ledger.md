# Two leaders held back a probe and its answer until a slow ledger was suspected

**Found by** a model that ran new seeds of the whole validators. It was seed 505126, on the code of that day.

**How it showed.** With no fault, on the slowest machines, a call was refused as `unavailable` because of a ledger that was only slow. The refusal was true and retryable.

**Cause.** A leader holds back a batch that no tree waits for, in the hope that a later certificate covers it. It did so for two gaps, which is 420 ms on such machines.
A probe and its acknowledgement were each held back so, and each then waited for a block. That took 1.47 s, and a peer with no known round trip is suspected after 1.4 s.

**Fix.** A batch is held back for at most a tick, which is 200 ms. Nothing changes while the gap is under 100 ms. Past that, a leader may have to check a few more certificates.

**A failed attempt.** The same limit for a validator whose least gap is set above 100 ms broke `TestAStreamThatNoTreeWaitsForSkipsBlocksHoweverLongTheGap`. Such a validator still
holds a batch back for up to two of its least gaps.

**Test.** `TestTheSlowestLeaderHoldsAnAcknowledgementBackForOnlyATick`. The seed passes too. It was not shown on real processes.
