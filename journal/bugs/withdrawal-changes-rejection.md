# A rejection that was withdrawn later changed its fault and height

**How it showed.** A call was rejected, and a signer then withdrew it. Once its UUIDv7 had been forgotten, the ledger certified it as `withdrawn`, at the height of the withdrawal.

**Cause.** The withdrawal's note outlasts the id's memo, and had only its own fault.

**Fix.** From format 5, the note also keeps the rejection that stood. Dry runs are still told `withdrawn`.

**Test.** `TestARejectionThatIsWithdrawnStaysAsItWasOnceItsIDIsForgotten` in `internal/ledger`.

## The attempt changed too

**Found by** a tester's recorded run, in which a co-signed call that was rejected in attempt 2 came back as attempt 1 when it was sent again.

**Cause.** The note kept the rejection's fault, height and time. The answer took its attempt from the request, so it named one that the block at that height does not have.
The run's record is gone, so this is the cause of the same answer in a test.

**Fix.** From format 6, the note keeps the attempt as well. A note that was written in format 5 still gives the attempt that asks.

**Test.** `TestARejectionThatIsWithdrawnKeepsItsAttempt`.
