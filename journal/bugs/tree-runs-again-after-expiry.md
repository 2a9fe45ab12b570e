# A root ran a tree again after its attempt had expired

**Found by** seed 9300907 of `TestTwinSeeds`.

**How it showed.** A tree whose branches had to take turns was started again 361 ms after the expiry that its attempt was signed with.

**Cause.** The root went by the latest expiry of any attempt with that id, which it keeps so as to remember the id for long enough.

**Fix.** It keeps the attempt's own expiry beside its arguments.

**Cost.** Eight bytes for each tree at its root.

**Test.** `TestATreeDoesNotRunAgainAfterItsAttemptHasExpired` in `internal/testing/sim`.
