# With `trees` raised, overload did not end

**Found by** a model that measured the peak rate on 42 machines. See [peak.md](../peak.md).

**How it showed.** With `trees = 400000`, an offer of 30,000 deals a second brought the ledgers down to 22,000, although they could carry 25,000.

**Cause.** The limit on undecided calls had a floor that follows from `trees`, for a cold start. It never lapsed, so each root took 17,500 calls however slow it had become.

**Fix.** That floor lapses once trees have been slow for 3 s, which leaves the limit that follows from the measured rate. It returns within 3 s of their being quick again.

**Test.** `TestRoomForManyTreesIsNoLongerAssumedOnceTheLedgerIsOverloaded`, on a model of a ledger. The run on 42 machines could not be repeated.

**On real processes.** We ran `calltree bench --name overload --rate 2000 --accounts 5000 --scheme ed25519 --limits trees:1000000,locks_per_root:100000` on four cores of a busy machine.

| | deals applied a second under overload | p50 of those sent 7 s after it had ended |
| --- | --- | --- |
| before the fix, two runs | about 4,000 in one, and 1,350 in the other | 7 s in one, and in the other most were refused |
| after it, two runs | about 3,000 | 0.3 and 0.4 s |
| before the fix, with the default `trees` | 3,200 | 0.4 s |

**Cost.** A short overload that a long queue could have absorbed is now refused, as it is with the default `trees`.
