# `health` and the explorer blamed clocks for a lost quorum

Found by a tester of e06120f6.

**How it showed.** With four of six ledgers stopped, the two that worked were told to check their clocks. With three seats of seven killed, all seven were drawn
as missing, and "no quorum" was lost among lines about clocks.

**Cause.** A ledger's time stands still without a quorum. Ledgers were compared with the middle one, which could be a stopped one, and each validator
compared the stopped time with its own clock.

**Fix.** Only ledgers with a quorum are measured against, and a validator calls its ledger's time behind only while blocks arrive. "No quorum" comes first, and counts the
seats that are up if those are too few. Validators that are not ready for one reason share a line. The explorer draws a seat that is up but not ready in amber.

**Cost.** The sentences in `problems` have changed. A validator of an earlier release still warns of its clock.

**Tests.** `TestLedgersWithNoQuorumSetTheTimeForNoOther`, `TestALostQuorumIsSaidFirstAndItsEffectOnce`, `TestNoClockIsBlamedWhileNoBlocksArrive` and `explorer-use.test.ts`.
