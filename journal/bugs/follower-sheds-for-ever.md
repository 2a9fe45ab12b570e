# A new leader shed a load that had always fitted

**Found by** a test of the room for calls that are sent again, in which the follower refused them although its leader had refused nothing.

A validator with no clients guessed that its leader was shedding load when the undecided calls neared both its limit and its promise, as they can in a cold start or a stall. It then lowered its own limit,
and kept to the guess while the calls nearly filled that. A level load always does. So it shed for ever, unseen, and its promise faded to half of the rate. When it came to lead, it refused half of the calls.

This may be why some losses of London had a worst second of 5.5 s, and why one run with a severed leader stayed slow. We did not show that on running validators.

**The fix.** From format 5 a seat says so while it refuses calls, and the others guess only then. A liar that says it always can bring the old behaviour back, which costs time after a change of leader.

**Test:** `TestANewLeaderHasRoomForTheCallsThatAreSentAgain`, which fails if the follower is not told.
