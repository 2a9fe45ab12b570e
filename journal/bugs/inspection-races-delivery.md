# An inspection raced with the delivery of a block

**How it showed.** `make race` failed twice in CI, in tests that poll a validator's metrics. Over 100 runs of those tests on another machine did not show it.
The first report was cut off before its two accesses, so `make race` now prints those last.

**Cause.** Reading the metrics inspects the ledger, which seals its last block on the reader's goroutine. The driver asked whether a block was sealed by looking at its header's bytes,
with no lock. It did so only for a block that had taken over 5 ms, which those tests' blocks do only on a slow machine. Either answer was safe, since both paths then wait for the seal.

**Fix.** `Result.Sealed` reads an atomic flag. `TestABlockMayBeSealedByAnInspectionWhileItIsDelivered` fails under the detector without it.

**What we got wrong.** We ran the same tests again and again. A path that is chosen by a duration is better searched by forcing the choice.
