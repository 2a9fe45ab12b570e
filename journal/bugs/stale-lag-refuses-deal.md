# A deal was refused for a lag that had ended

**Found by** a model that read [the fix for slow clocks](slow-clock-keeps-holds.md), and shown by one that fixed the ledger's rules. It was never released.

**How it showed.** A ledger's clocks were 25 s behind during one deal, and were then put right. Over ten seconds later its peer let a third ledger's lease lapse, and refused
the next deal between the two as `clocks_differ`. A retry committed.

**Cause.** A lag was corrected only by a batch from that peer, and nothing asked for one until a tree had been refused.

**Fix.** While a peer's lag is over 2 s, the ledger probes it twice a second, or in each block if it is idle. That alone made `TestDealsGoOnOnceASlowClockIsPutRight` fail,
because a refusal sent no probe just after an acknowledgement. It now does. On real processes, the deal above commits at its first attempt.

**Test.** `TestALagThatHasEndedRefusesNoDeal` in `internal/ledger`.

**Costs and limits.** The two ledgers exchange a few empty batches while one's clocks are wrong. A deal in the two seconds after they are put right can still be refused.
