# A leader that limped kept the lead

**Found by** three fault scripts, on real processes at 397c831.

**How it showed.** A leader with syncs of 50 ms, or one that ran for a seventh of the time, doubled the time of every call. One that could not reach another ledger made calls take 2.5 s
instead of 0.17. It stayed for good, and `health` named nothing.

**Cause.** Followers blame only what exceeds their allowance, and under a light load they cannot know when a block was due. A leader resigned only if it executed later than its followers,
but a slow disk or a quota holds the followers up too. Nothing acted on a ledger that one validator could not reach.

**Fix.** Each seat measures its own handicap, and compares it with the others'. [The entry on limping leaders](../limping-leaders.md) has the design.

**Tests.** `TestALimpingLeaderGoesSaysWhyAndStaysAway`, `TestALeaderStaysIfMostSeatsAreNoBetter` and `TestOnlyASilentLedgerWhoseBatchesStillArriveShowsAValidatorCutOff`.
