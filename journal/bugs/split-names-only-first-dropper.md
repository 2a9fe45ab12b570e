# A split's answer named only the first ledger that had dropped it

**Found by** a model that tested settlements.

**How it showed.** Two ledgers had aborted a tree by a guess, and the root came back within reach of one. `call` and `status` said that the deal was dropped on that one
"and committed elsewhere". The other had dropped it too.

**Cause.** The root gave the ledgers that had dropped the commit so far in the same form as the final list.

**Fix.** From format 4, a split's outcome also names the holders that have not acknowledged the commit, and the clients show them. Released clients refuse a new field,
so the names are in the outcome's `standing`, which those read only for a reused id.

**A fix that gave a wrong answer.** The names were first the details of a fault. We had checked only that e5075f8's Go SDK ignores a fault in a commit. A model that tested the clients found that
its TypeScript SDK reports such a call as rejected (`old-ts-sdk-calls-split-rejected`). The ledger's test now demands that a commit has no fault.

**Tests.** `TestASplitNamesTheLedgersThatHaveYetToAnswer` in `internal/ledger`, `TestABatchNamesTheLedgersThatDroppedALine` in `client`, and `flight.test.ts` in the TypeScript SDK.

**Cost.** Programs that were built with earlier SDKs still see only the list so far.
