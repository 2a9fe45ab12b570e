# A withdrawal after a rejection was stored although disks were full

**Found by** a model that tested the clients.

**How it showed.** A ledger whose disks were full refused to withdraw a made-up draft, but stored a note for each rejected call that was withdrawn. A member can gather
any number of rejected calls beforehand, so those notes could use up the reserve.

**Cause.** [The note after a rejection](withdrawn-after-rejection-still-rehearsed.md) was written in a branch of its own, which lacked the check.

**Fix.** Both notes are written in one place, after the check. Only format 4 has either the check or that note.

**Way not taken.** Answering without the note would let the call's dry runs go on once there was room, although its withdrawal had succeeded.

**Test.** `TestMadeUpWithdrawalsCannotFillDisksThatAreFull` in `internal/ledger` has the case, and failed before the fix.

**Cost.** Such a withdrawal waits until there is room, unless its draft is in the inbox. No dry run can begin meanwhile.
