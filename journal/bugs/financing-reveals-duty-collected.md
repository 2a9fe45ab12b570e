# Dry runs of a financing measured the duty that had been collected

**Found by** a model that tested access.

**How it showed.** Under a tariff of 100%, thirty dry runs gave a country's duty to the cent. The pool refused each, but the rejection's tree showed whether customs had finished.

**Cause.** [The earlier fix](dry-run-reveals-payees-balance.md) guarded a sale's duty, and not a financing's.

**Fix.** The guard is now where any duty is levied. The manual warns authors that a rejection shows how far each branch got.

**Test.** `TestADutyThatNobodyCouldPayIsNotTriedInAFinancing` in `harbourline`.
