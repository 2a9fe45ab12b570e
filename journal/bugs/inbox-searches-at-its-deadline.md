# `inbox` dialled every validator as its time ran out

**Found by** CI, in which `TestAnInboxDoesNotSearchForLedgersThatHaveGoneWhileNoneAnswers` failed now and then. A tester of e06120f6 found the cause.

**Cause.** Any reply started the timer of the search for ledgers that have gone, even a question that had failed at the deadline. The wait was then negative, so the search began at once.

**Fix.** The timer starts only while time is left.

**Test.** That test, unchanged. With 16 copies on four cores it had failed 58 times in 565, and then none in 640.
