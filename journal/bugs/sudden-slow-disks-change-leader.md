# Disks that slow down at once can change the leader

**Open. Found by** `TestALeaderStaysIfMostSeatsAreNoBetter`, whose disks now slow down in two steps.

**How it showed.** Under a light load, the syncs of four of seven seats went from almost nothing to 50 ms. At 2 of 20 starting times, the leader changed
twice within 5 s, though no quorum could do without a slow disk. No check of safety failed.

**Cause.** A write that begins a file syncs three times. At 50 ms each, that outlasts a timeout which has learnt only from quick syncs.

**Test.** `TestALeaderStaysIfMostDisksSlowDownAtOnce` is expected to fail.
