# `recover` took a state on one shipper's word

**Found by** reading. The runbook stated it as a limit.

**How it showed.** With every disk lost, the only shipper, or the only survivor, could hand in any balances, and the other operators certified them.

**Cause.** A state was refused only if another source spoke against it.

**Fix.** A state needs f + 1 operators, or must be the operator's own, or is named with `--state` ([the design](../recovered-states.md)).

**Test.** `TestAStateThatIsOneOperatorsWordIsNotTakenUnasked`.
