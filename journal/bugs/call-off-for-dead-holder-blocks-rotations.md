# A rotation could not be called off while the seat's holder was dead

**Found by** a model that tested the fixes to governance.

**How it showed.** The call-off was enacted, and then no other seat could change hands.

**Cause.** It was stored as a rotation to the holder, which waited for that holder, and [one that waits blocks the others](second-rotation-drops-first.md).

**Fix.** From format 4 it ends the waiting rotation at once, with no handover.

**Test.** `TestARotationThatWaitsGivesWayOnlyToOneOfTheSameSeat` in `internal/ledger`, which no longer has the holder report.
