# A call that was forwarded to an expelled ledger kept its holds until its deadline

**Found by** a model that tested the system, as a lead. A test of the ledger's rules then showed it.

**How it showed.** Ledger b had expelled d, and called c, which forwarded the call to d. The tree kept its holds for its whole deadline, and its refusal named no ledger.

**Cause.** Ledger b rightly ignored d's result, but told nobody, and no other answer could come.

**Fix.** From format 4 such a result fails the tree at once, as `unavailable` at the expelled ledger. That gives the expelled ledger no new power, since it could
already send a failure for a tree in which it takes part.

**Test.** `TestAForwardToALedgerThatTheCallerHasExpelledIsRefusedAtOnce` in `internal/ledger`.
