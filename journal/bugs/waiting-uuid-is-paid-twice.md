# After a new founding, a call that had waited was paid twice

**Found by** a tester of 8ef39ab1, with `waiting-uuid-is-paid-twice-after-founding.sh`. The seller got 200 for a sale of 100.

**Cause.** A peer lists no UUIDv7s, but only the date of the newest. The root compared an id with that date only if it remembered nothing of the id,
and an attempt that had waited for the list had left a memo. The search of cuts had no UUIDv7s.

**Fix.** A refused id that the predecessor may have used is too old, for attempts, questions and withdrawals alike.

**Cost.** A call of those dates that had waited, and had never run, is too old for good, as it is if it first comes later.

**Tests.** `TestAUUIDThatHasWaitedIsTooOldOnceAPeerHasNamedItsDate`. The founding worlds of `sim/cuts` now have UUIDv7s too.
