# An honest leader is replaced after two quick rotations, with two liars

**Found by** `make soak`, in seed 7372 of the first 10,000 with whole validators. It is open, and has not been shown on real processes.

**How it showed.** Two seats lied, and two others were rotated within half a second. Just after the second handover, the seats followed another leader, though theirs was honest
and no machine or link had failed. No block was certified for the next 0.6 s on the honest seats.

**Cause.** It is not known. It resembles [a newcomer that waits for a withheld certificate](newcomer-waits-for-withheld-certificate.md), but no liar had led for over a second.
With the check on leaders left out, the seed passes every other check, so the ledger recovers and loses nothing.

It showed again in 1 of 1,000 seeds that have only liars and rotations. There no validator had complained of the leader: the engines timed out
together, 0.28 s after the block that ended an epoch, with no block in between.

**Why it is open.** No fix was tried.

**Test.** `TestAnHonestLeaderStaysThroughTwoQuickRotations` pins that seed, and is expected to fail.
