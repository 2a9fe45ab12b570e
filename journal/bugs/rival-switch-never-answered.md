# A second proposal to switch was never answered

**Found by** a tester of e06120f6.

**How it showed.** A ledger switched by one of two approved proposals. Every `enact` of the other waited out its timeout.

**Cause.** A validator took any outdated switch, since the ledger might have an answer to repeat. The ledger had none for this one, and passes over a switch that fails.

**Fix.** A validator takes an outdated switch only if the ledger has stored its answer, and otherwise refuses it with the reason. This holds in every format, and costs nothing.

**Test.** `TestNoEarlierApprovalGivesAccessBack` demands an answer to every proposal that a validator takes.
