# The failure of an old dial put off the next

**How it showed.** `TestASilentPartitionIsOverSoonAfterItEnds` failed once on a busy machine, and in none of 5,100 repeats.

**Cause.** Where a connection is accepted and then swallowed, as behind a proxy, each attempt fails 20 s after it began. That failure set the time of the next attempt afresh, so a link
came back a second late if one fell just before the partition ended.

**Fix.** A failure can bring the next attempt forward, and never puts it off. `TestTheFailureOfAnOldDialPutsOffNoNewOne` failed 30 runs of 30 without that.
