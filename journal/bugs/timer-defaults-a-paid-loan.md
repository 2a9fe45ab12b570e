# A timer defaulted a borrower who had paid

**Found by** a tester of 356aa418, with `peers-cut-defaults-paid-loan.sh` and `paid-firing-is-retried-until-it-defaults.sh`.

**Cause.** A peer's cut held only the timers that its trees had locked, so one fired before a lost deposit was made again. And a firing that a port had paid in lost blocks
could be rejected before it reached that port.

**Fix.** A peer's cut holds every timer whose firing reaches that peer, until `propose timers`. A firing that a port may have paid waits as any call does.

**Cost.** Operators release timers on the peers too. A root does not know every participant of a rejected tree, so any firing that is rejected after calling another
ledger is held meanwhile.

**Tests.** `TestAPeersCutHoldsTheTimersThatReachIt`, `TestAFiringThatAPortHasPaidNeverDefaults`, and the judge of timers in `sim/cuts`.
