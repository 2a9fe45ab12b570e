# A first seat whose syncs took seconds got the lead back every 40 s

**Found by** a soak of `TestAnyFiveValidatorsMakeProgress` at 356aa418, in 7 of 1,000 seeds, such as 490, 527 and 812.

**How it showed.** With two seats down and seat 0 syncing in 1 or 3 s, that seat gave up the lead for its slow disk, was given it again 35 s later, and so on for ever.

**Cause.** A handicap counts only if it shows in each of four spells of 0.5 s. A spell in which no sync ended counted as one with quick syncs, and falling behind
cleared all four. So the slowest disks seemed healthy, as soon as the 30 s for which a leader's figure stands were over.

**Fix.** A spell without samples teaches nothing, and a validator that is catching up keeps what it knew (`blockpath/fitness.go`).

**Test.** `TestASeatWhoseSyncsTakeSecondsDoesNotGetTheLeadBack`.
