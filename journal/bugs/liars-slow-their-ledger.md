# Two ways in which a lying leader slows its ledger and stays

**Found by** a model that reviewed the block path, by reading and in the simulator. Both are open. Neither loses a call or changes an answer.

## An old large call in each block

A leader that warns of a large input is allowed 2 µs more for each of its bytes, and an old call of 80 KiB bears such a warning out. That is up to 160 ms for each block.

An honest leader on the slowest allowed uplink, to which a member keeps sending that call, looks much the same. We built the first two of these fixes, and tried them in the block
path's test world. [The patch](../paths/no-warning-for-repeats.patch) has both, with the cases.

| fix | what goes wrong |
| --- | --- |
| only new inputs bear a warning out | A member that repeats large calls leaves an honest leader's warnings unproved. They are then no longer believed, and it is deposed. Four repeated calls of 60 KB did that within 5 s, at 100 Mbit/s |
| the same, and a leader gives no warning of a repeat | The liar goes, and an honest leader at 100 Mbit/s stays. But the same member deposes one at 50 Mbit/s, which stays today |
| leaders propose a large repeat only now and then | Followers can then no longer tell that from leaving a repeat out, so a liar can starve large repeats, or a few members can depose an honest leader |
| large repeats are dropped | A client that has missed its answer never gets one |

With either, a liar that has one member's key stayed, by using new calls. So they would give members a new way to do harm, and take little from a liar.
**Test:** `TestAnOldLargeCallBuysALeaderNoTime`, which is expected to fail.

## Two followers that are kept in the dark

The leader sends two followers no block, and it and an accomplice keep their shares back. Certificates then wait for up to a second, until those two have fetched the blocks.

No rule can replace that leader. Only the two followers know what happened, and two complaints must never be enough, since two liars could make them. The other three
see exactly what they would see under an honest leader, if two liars kept their shares back while two followers were briefly cut off.
**Test:** `TestALeaderThatKeepsBlocksFromTwoFollowersIsReplaced`, which is expected to fail.
