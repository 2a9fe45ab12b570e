# A lost site and a slow seat deposed healthy leaders

**How it showed.** On seven machines with London lost and two others sick, followers replaced their leaders seven times, because
"its blocks keep waiting for their certificates".

**Cause.** A leader is excused from that when f seats are down, but only a closed link counted as down, and a silent site's links stay open for seconds. The pace also
took a silent seat for one with a gap of 70 ms, which kept the waits too short for any needed seat that was slower still.

**Fix.** A follower that is silent, or has been within 5 s, counts as down for both.

**Test.** `TestALeaderIsNotBlamedForASlowSeatThatEveryQuorumNeedsWhileOthersAreSilent`, and `TestDistantValidatorsPaceByACrowdedSeatOnlyWhileEveryQuorumNeedsIt`.
