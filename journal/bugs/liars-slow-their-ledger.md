# Two ways in which a lying leader slows its ledger and stays

**Found by** a model that reviewed the block path, by reading and in the simulator. Both are open. Neither loses a call or changes an answer.

## An old large call in each block

A leader that warns of a large input is allowed 2 µs more for each of its bytes, and an old call of 80 KiB bears such a warning out. That is up to 160 ms for each block.

An honest leader on the slowest allowed uplink, to which a member keeps sending that call, looks much the same. We considered three fixes, and built none.

| fix | what goes wrong |
| --- | --- |
| only new inputs bear a warning out | A member that repeats large calls leaves an honest leader's warnings unproved. They are then no longer believed, and its next large block deposes it |
| leaders propose a large repeat only now and then | Followers can then no longer tell that from leaving a repeat out, so a liar can starve large repeats, or a few members can depose an honest leader |
| large repeats are dropped | A client that has missed its answer never gets one |

A liar that has one member's key could also use new calls. **Test:** `TestAnOldLargeCallBuysALeaderNoTime`, which is expected to fail.

## Two followers that are kept in the dark

The leader sends two followers no block, and it and an accomplice keep their shares back. Certificates then wait for up to a second, until those two have fetched the blocks.

No rule can replace that leader. Only the two followers know what happened, and two complaints must never be enough, since two liars could make them. The other three
see exactly what they would see under an honest leader, if two liars kept their shares back while two followers were briefly cut off.
**Test:** `TestALeaderThatKeepsBlocksFromTwoFollowersIsReplaced`, which is expected to fail.
