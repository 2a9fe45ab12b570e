# A second whole cut erased a peer's objection to the first

**Found by** the simulator of cuts, in seed 2874.

**How it showed.** Old validators ran on past a whole cut, and a peer applied their commit. The ledger had another whole cut while it was closed, and then opened without admitting any loss.

**Cause.** A peer keeps one header to show. On accepting the second cut, it replaced the lost block's with one of the closed ledger's.

**Fix.** On accepting a whole cut, a peer keeps the older header if the ledger has listed nothing since, unless the new cut lacks the newer one. The ledger passes over a header after which some cut has admitted a loss.

**Cost.** None. Both ledgers must be in format 6.

**Tests.** `TestAnObjectionStandsUntilACutAdmitsALoss`, `TestAPeerDoesNotObjectToALossThatAnEarlierCutAdmitted` and `TestSeedsThatHaveFoundBugs`.
