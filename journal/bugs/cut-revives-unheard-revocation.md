# A cut brought back a key whose removal had reached no peer

**Found by** reading the limits of deposits. It had an expected failure.

**How it showed.** Operators removed a member while the peers were away, and a cut lost that block. The member's key read the history at once, and ran calls as soon as the peers had accepted the cut.

**Cause.** A ledger opened by itself, and kept every grant that no peer had heard was gone.

**Fix.** It stays closed, and only its seats read, until its operators have [confirmed every grant](../reopening.md).

**Tests.** `TestACutUndoesNoRemovalThatReachedNoPeer`, and `TestNobodyButItsSeatsReadsALedgerUntilItIsReopened` on real validators.
