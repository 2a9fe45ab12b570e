# A timer whose branches competed was refused for ever

**Found by** a tester of 356aa418, with `competing-timer-is-refused-for-ever.sh`.

**Cause.** Only the id's memo said that the next attempt must take turns. With a short retention it expired between any two attempts.

**Fix.** From format 8 the timer's progress keeps that, and its age. It costs about 13 bytes for a refused timer.

**Test.** `TestATimerTakesTurnsAfterItsMemoHasExpired`.
