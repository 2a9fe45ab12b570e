# Calls for a missing root piled up in the client

**How it showed.** With `title` away for 130 s, a client kept 218,000 calls past their patience. They all ran when it came back, and held up everyone else.

**Cause.** Only a bounce narrowed a window, and silence did not. A call that has been signed was always followed to its outcome, even if it had never left.

**Fix.** Validators say how old their last block is. After 2.5 s with no block, both SDKs [keep new calls back](../on-time.md#the-client), and refuse them when their patience ends.

**Tests.** `TestALedgerThatMakesNoBlocksIsSentNoMoreCalls`, `TestACallThatReachesNoValidatorEndsWithItsPatience`, `backlog.test.ts`, and `tools/overload.sh PEAK away`.
