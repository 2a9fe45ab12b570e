# A draft for a replaced version used up its id

**Found** by a tester of 356aa418, with `stale-draft-is-not-refused.sh`. The manual promised a refusal as `conflict`, and the ledger rejected the call for good.

**Cause.** The check of the version gave the code `invalid`.

**Fix.** From format 8 it is an ordinary refusal, so the same call can be prepared for the active version under the same id. A batch's mark is still rejected.

**Cost.** Clients retry it for their patience before they report it.

**Test.** `TestACallForAnotherVersionIsRefusedAndItsIDCanStillCommit`.
