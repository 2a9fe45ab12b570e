# After a cut, a version ran on past the height of its approved successor

**Found by** reading the [fix for grants](cut-gives-back-grants.md).

**How it showed.** Operators approved version 2 for a later height, and a cut lost that block. Version 1 ran calls after that height, and nothing said so.

**Cause.** A deposit named only what had been taken away already.

**Fix.** It also lists the activations that are still to come, under its tag. After a cut the ledger goes by the latest deposit from the lost blocks. It stops the contract at each lost height, unless a proposal has named the contract since, and `health` warns of that beforehand.
Stopping at once would have been shorter, but would halt a contract for an upgrade that is weeks away.

**Cost.** Operators must still propose the lost version again. A deposit has the earliest 256 activations.

**What is left.** Nothing starts the lost version, and a rotation that waited for its newcomer is lost. In one history it was approved. In the other it was approved, and then called off in a block that reached no peer.
Every surviving ledger has the same state after both. Giving the seat would be wrong in the second, and cannot be taken back once the newcomer has signed. Leaving it with its holder costs one proposal.

**Tests.** Those of `internal/ledger/lost_schedule_test.go`.

**Later.** From format 7 the ledger stays closed until its operators have [confirmed who holds each seat, and which versions run](../reopening.md). `TestACutLosesNoRotationThatWasWaiting`.
