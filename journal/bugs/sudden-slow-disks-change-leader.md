# Disks that slow down at once can change the leader

**Found by** `TestALeaderStaysIfMostSeatsAreNoBetter`, whose disks 4648029b then slowed down in two steps. They slow down at once again.

**How it showed.** Under a light load, the syncs of four of seven seats went from almost nothing to 50 ms. At 2 of 20 starting times, the leader changed
twice within 5 s, though no quorum could do without a slow disk. No check of safety failed.

**Cause.** A write that begins a file syncs three times. At 50 ms each, that outlasts a timeout which has learnt only from quick syncs.

**Fix.** A new file's preface shares the next vote's sync, and no file is pruned before that. A file that is three quarters full ends just after a sync, so that
sealing it takes no other. That leaves one extra sync, of the folder. The first change alone did not pass the test.

**Cost.** Files are about a quarter smaller. Disks that all go at once to syncs of half the timeout, which is at least 120 ms, can still change the leader.

**Test.** `TestALeaderStaysIfMostDisksSlowDownAtOnce`.
