# The TypeScript SDK lost its timeouts

**Found by** a model that read the code against its libraries, and models that tested the clients (`ts-statement-hangs`, `node-exits-during-renew`).

**How it showed.** On Node 20, `statement` hung while its ledger was down, and `renew` while one validator was. With `timeoutMs: Infinity`, the process exited with 0
in the middle of `renew` or `describe`.

**Cause.** `AbortSignal.any` holds its sources weakly, so an `AbortSignal.timeout` that nothing else held was collected and never fired. Neither such a signal nor the
SDK's sockets keep a process alive.

**Fix.** Every wait has a timer of its own (`wait.ts`), which holds the caller's signal and keeps the process alive, even when there is no timeout.

**Test.** `waits.test.ts` in the TypeScript SDK.
