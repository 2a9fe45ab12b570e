# A split omitted a ledger that lacked the deal too

**Found by** the search in `sim/cuts`, with seed 591 of the worlds whose records expire.

**How it showed.** Cuts of a deal's root and of one participant both lost it, and a third ledger kept it. The root named it as split and as lost by itself, but did not name the participant.

**Cause.** Expiry had no part in it. The participant was cut a second time, and the root sent it the lost commit in the first batch of their new stream, beside its standing. A closed ledger
that holds trees of that root takes the standing, and passes over any commit that comes with it. Both ends then counted the batch as taken, so it was never sent again.

**Fix.** From format 7 a root sends a lost commit only once the participant has acknowledged its standing, as it does with every other record.

**Test.** That seed, in `TestSeedsThatHaveFoundBugs`.
