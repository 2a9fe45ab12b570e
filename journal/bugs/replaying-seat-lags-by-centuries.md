# A seat that was replaying said that it was 292 years behind

**Found by** a tester of e06120f6, in `behind_ms` of `/health`.

**Cause.** The lag is counted from when the validator was last level with its ledger. For one that had never been, that was the zero time.

**Fix.** The lag is at most the time since the start. Readiness is judged as before, and the fix costs nothing.

**Test.** `TestAValidatorThatHasNeverBeenLevelLagsByTheTimeSinceItsStart`.
