# An honest leader was shunned by another ledger after a change of size

**Found by** the simulator, in about one of 300 seeds with whole validators of any size.

**How it showed.** Just after a distant ledger had gained or lost a seat, another ledger's leader logged that its leader had sent a false certificate, and did not hear it for a while.
No false batch was taken.

**Cause.** Distant validators send their shares straight to the destination's leader. A share of the new epoch could arrive before the handover, and it opened a join under the old set.
The header came after the handover, so it passed the test of its epoch. The shares then made a certificate with the old set's quorum or seats, and the header's sender was blamed for that.

**Fix.** A join takes its set when it takes its header.

**Test.** `TestAShareThatOvertakesAChangeOfSizeIsJoinedUnderTheNewSet`.
