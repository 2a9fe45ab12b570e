# After a root's cut, a deal committed on one healthy ledger and aborted on another

**Found by** a tester of e06120f6.

**How it showed.** One participant had applied a deal, and another was down with its vote cast. The root lost the deal in a cut, and the second participant
aborted it. `health` passed. It took a participant whose registration or readmission the cut had lost too, an expired record, a proof that had been forgotten,
or one of over 1,200 bytes.

**Cause.** The root presumed an abort once it had heard the peers of the state that it had gone back to, from records that expire. The holder took a missing
proof for an abort.

**Fix.** A holder aborts only once every possible participant has [denied the commit](../denials.md). Records keep their proofs, and peers also send their
unfinished commits. The root stays closed for a ledger that its peers deal with, and `propose cut` repeats a lost registration.

**Cost.** Holds from before a cut wait for an absent ledger, until the holder expels it. A commit's record grows by its proof, which is nine bytes and a name
for each participant. Both ledgers need format 6.

**Tests.** `TestARootStaysClosedForALedgerThatItsCutHasForgotten`, the tests named `TestAHolder...` beside it, and `sim/cuts`.
