# A newcomer led before it had links to the other ledgers

**Found by** the simulator, in one of about 3,000 seeds with whole validators of any size.

**How it showed.** A ledger gained a seat, and lost its first seat 60 ms later. The newcomer moved there, and so led. Its first batches were lost, and went by the slow path 0.4 s later.

**Fix.** A change of size that would give the lead to the last handover's newcomer waits until half a second after that handover.

**Test.** `TestAChangeOfSizeDoesNotGiveTheLeadToAValidatorThatHasJustJoined`.

**Cost.** Such a change of size takes up to a second longer.
