# A blocked output made `batch` give up on a healthy ledger

**Found by** a model that read the code.

**How it showed.** In a test with `--parallel 1`, a reader that paused for longer than `--timeout` had the remaining lines reported as not known.

**Cause.** Silence was the time since the last answer, which included the time spent writing that answer out, when no call was under way.

**Fix.** Only time spent waiting for the ledger counts.

**Test.** `TestABlockedOutputIsNotTheLedgersSilence` in `client`.
