# A frozen mirror with no spare kept its tables locked

**Found by** the fix of [the vanished mirror](vanished-mirror-blocks-spare.md), as its limit.

**How it showed.** A mirror that froze while it sent a statement kept its transaction until it woke or was killed.

**Cause.** PostgreSQL times an idle transaction only until the first message after a Sync has arrived. It then waits without limit for a statement's
parameters, or for the rows of a COPY.

**Fix.** Each statement is parsed, followed by a Sync, and only then given its parameters, all in one write. So the parameters are such a first
message. COPY has given way to arrays. A large statement is allowed as long as the mirror itself would wait, so that a slow link still works.

**Cost.** [The design](../mirror-waits.md) has the time. A freeze within the few bytes that follow the parameters is still ended only by a spare.

**Test.** `TestOutsideAMirrorThatFreezesWithinAStatementLosesItsLocksWithNoSpare`.
