# A rejection that was withdrawn later changed its fault and height

**How it showed.** A call was rejected, and a signer then withdrew it. Once its UUIDv7 had been forgotten, the ledger certified it as `withdrawn`, at the height of the withdrawal.

**Cause.** The withdrawal's note outlasts the id's memo, and had only its own fault.

**Fix.** From format 5, the note also keeps the rejection that stood. Dry runs are still told `withdrawn`.

**Test.** `TestARejectionThatIsWithdrawnStaysAsItWasOnceItsIDIsForgotten` in `internal/ledger`.
