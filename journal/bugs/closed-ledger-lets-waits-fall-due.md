# A closed ledger seated a newcomer, and started a version, that had been called off

**Found by** a tester, with `closed-ledger-seats-called-off-newcomer.sh` and `closed-ledger-starts-postponed-version.sh` in `tools/faults`.

**How it showed.** A backup had a rotation waiting, or a version due at some height. A lost block called that off, and a peer had the deposit. While the ledger was closed, the newcomer took the seat or the version started, and `health` named neither.

**Cause.** What waited in the kept state fell due before the deposits were back, and a deposit takes away only what still waits. Besides, the removal of a seat was not listed as a grant, so no deposit said that it had been called off.

**Fix.** Nothing from before a cut falls due until the ledger opens. A rotation that is enacted after the cut goes ahead, so operators can still replace a dead seat. Validators do not time their leader for a rotation that is held.
A closed ledger starts no version at all, and stops none for a lost successor: holding only the kept ones would let an earlier version start after a later one. A removal is now a grant.

**Cost.** A change of seats that outlives a cut, even a whole one, waits until the ledger opens or it is enacted again. Until then it stands in the way of a change of another seat, unless it is called off.

**Tests.** `TestAChangeOfSeatsFromBeforeACutWaitsForTheDeposits` and `TestNoVersionFallsDueWhileALedgerIsClosed` in `internal/ledger`, and `TestNoLeaderIsTimedForARotationThatIsHeld` in `internal/validator/blockpath`.
