# A commit that a cut left unconsumed was called applied

We found it by reading the code, and reproduced it in a test of the ledger.

**How it showed.** A participant was cut back to a state in which it had consumed only a part of a delivery, and the root's records of that time had expired. It aborted a deal whose commit was in the other part, and the root went on calling that deal applied.

**Cause.** The participant tells the root the last block that it has heard of, and the root doubts only later commits. But a ledger keeps a delivery's certificate as soon as it has had any of its batches.

**Fix.** The commits in the gap are for trees that the participant still holds. It names those before it opens, and the root answers for them as for the rest of the missed period.
Naming an earlier block would be simpler, but the root would then call deals split that were applied.

**Test.** `TestACommitThatACutLeftUnconsumedIsNotCalledApplied`.
