# A liar could move the lead just after a ledger gained a seat

**Found by** the simulator, in one of about 12,000 seeds with whole validators of any size.

**How it showed.** All seats were equally far apart, and one of five said that it could not reach the leader. The leader handed over to a "better placed" seat. No block was lost.

**Cause.** A seat that is down leaves room for one liar fewer, so a move then needs one witness fewer. A newcomer that had sent no survey yet was counted as down.

**Fix.** Only an absent seat counts as down.

**Test.** `TestASeatThatHasYetToReportDoesNotMakeLiarsCredible`.
