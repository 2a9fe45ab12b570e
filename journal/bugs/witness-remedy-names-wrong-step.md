# A refused guess could name a remedy that does not help

**Found by** a model that tested Go contracts, as a lead from reading the code.

**How it showed.** When a holder's step had no witness and that holder sent no batches to the ledger that asked, the command said that some ledger must register the holder. That does
nothing if one has done so and is merely out of touch, or if the holder has expelled them all. The refusal itself was right.

**Cause.** The message looked only at whether the asking ledger itself was awaited.

**Fix.** It names an awaited ledger that would do as a witness. If there is none, it says that both sides must have registered each other.

**Test.** `TestAStepWithNoWitnessNamesWhoCouldBeOne` in `internal/ops/govern`.

**Cost.** None.
