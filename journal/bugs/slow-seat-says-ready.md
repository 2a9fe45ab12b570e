# A seat that was a minute behind said that it was ready

**Found by:** a model that tested the ordering engines.

**How it showed.** On `comet`, one seat's syncs took 500 ms each. After 40 s it was 50 blocks behind, and still ready. Two others were then
stopped, and the next call took 56 s.

**Cause.** Readiness allowed for 200 blocks, however long each would take. `comet` also hears of the ledger's height only between two fetches,
so at the end of each it seemed not to be behind at all.

**Fix.** The driver notes when it heard of each height, and is not ready if the last of those that it has reached is over 6 s old.
In the same run, the seat stopped being ready after 13 s, said why, and was ready again once it had caught up.

**What stayed.** The ledger still waited for such a seat if it came to need it. That has [since been fixed](slow-comet-seat-stalls-ledger.md).

**Tests.** `TestASeatThatIsFewBlocksButManySecondsBehindIsNotReady` and `TestLagIsMeasuredInTime`.
