# A member's old retries starved a timer

**Found by** a tester of 356aa418, with `old-retries-put-off-a-default.sh`.

**Cause.** A retry kept its first age even after it had had the lock and missed a deadline that its sender had chosen. It then wounded every later tree, for ever.

**Fix.** From format 8 an attempt loses its age if it misses its deadline while it holds anything at its root. A root cannot tell whether a tree had another
ledger's lock or waited for it, so a tree that has left its root loses its age at a later attempt's miss. Taking it at the first let a junior
pass an elder that had only waited, which the transcript `locks` showed.

That alone left the script's timer 20 s late, since each of 24 old calls still had one turn. So when a later attempt misses in that way, all of its
submitter's retries lose the ages that they had by then.

**Cost.** A call that waits on another ledger through two whole deadlines goes behind those that came meanwhile, and so do its submitter's other retries.

**Tests.** `TestARetryThatHasHadItsLockAndMissedItsDeadlineGoesBehindATimer`, `TestAMembersOldRetriesTakeOneTurnBetweenThem`.
