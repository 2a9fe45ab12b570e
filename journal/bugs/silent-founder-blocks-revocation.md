# While any founder was down, nothing could be proposed for a ledger that had joined and had enacted nothing

**Found by** a tester of [the fix for a first proposal's guesses](first-proposal-expels-sound-founder.md).

**How it showed.** `propose removal a,c bob` drafted nothing for either ledger, and advised expelling the sound founder that was down.

**Cause.** Every first proposal waited for every founder, even on a ledger that had dealt with all of them for a long time.

**Fix.** A founder's silence holds up only a proposal that would change whom the ledger deals with. That is one which would expel a founder on the others' word, or after which it would take calls from a founder that it refuses or has not heard from.
An inspection says which founders a ledger refuses.
Letting every revocation through would have been shorter. But any proposal ends the vouching, so with only an expelled founder up, a removal would have let that one in.

**Cost.** A ledger in format 5 refuses no founder. If only the silent ones have expelled another, its first proposal leaves that one trusted, as it was. `health` warns of the difference once they answer.

**What is left.** A ledger that refuses a founder, or has not been registered by one, still waits for all of them unless its proposal begins with `propose expel`. The other ledgers can be named without it.

**Tests.** `TestASilentFounderHoldsUpOnlyAProposalThatChangesWhomALedgerDealsWith`, `TestALedgerSaysWhichFoundersItRefuses` and `tools/faults/silent-founder-blocks-revocation.sh`.
