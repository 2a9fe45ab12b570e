# Liars could stop a ledger for minutes after a validator restarted

**Found by** the simulator, in one of about 10,000 seeds with whole validators.

**How it showed.** A ledger with two liars made no block for over 20 s after a crash. The quorum needed a validator that had restarted, and was still abstaining.

**Cause.** A starter votes again if the others are stuck for two timeouts, but any new slot began that wait again. Liars could let each slot pass just in time, and none become final.
With open slots a starter sits out twelve, where it was two, and the timeout grows to 5 s.

**Fix.** Only a final block begins the wait again. Keeping the old rule for the first two slots was tried first, and the seed still failed.

**Cost.** A starter that has lost its disk may now resume in a stall in which slots pass. It then counts among the faults, as it did in any other stall.

**Test.** `TestLiarsCannotKeepAStarterAbstainingBySkippingItsSlots`.
