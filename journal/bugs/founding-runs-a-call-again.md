# After a new founding, a port paid again and a timer collected twice

**Found by** a tester of 356aa418, with `refounded-port-pays-twice.sh` and `refounded-timer-collects-twice.sh`.

**Cause.** A repair used up ids only after a cut of the same ledger. An export had only its ledger's own ids, and not the calls that it had applied for other roots.

**Fix.** A founding counts as a cut. An export lists those calls as `#applied/` lines, and each new ledger tells the others of them before they decide any old id.
See [the design](../paid-calls-wait.md), which has the cost.

**Tests.** `TestANewFoundingRunsNoCallThatAPeerHasApplied`, `TestANewFoundingWaitsForItsPorts`, and `TestNothingRunsOrIsPaidTwiceAfterANewFounding` in `sim/cuts`.
