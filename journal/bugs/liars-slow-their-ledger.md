# Two ways in which a lying leader slowed its ledger and stayed

**Found by** a model that reviewed the block path, by reading and in the simulator. Neither lost a call or changed an answer. The first two sections tell why no rule blames only the liar, and [the last](#the-fix) what ended both.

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

We built two fixes, and tried them on whole validators in the simulator, for 8 s under load. In the attack, the leader and its accomplice kept their shares back for half of
every second, and sent two followers nothing from their engines. In the counter-case the leader was honest. Two liars kept their shares back in the same way, and one honest
follower's execution stalled for 0.4 s in every second.

| fix | the attack, in 6 seeds | the counter-case, in 12 seeds |
| --- | --- | --- |
| none | The liar stayed. The longest wait for a certificate was 0.31 s | The honest leader always stayed |
| a follower that had to ask for a certificate charges the whole wait to the leader, with no excuse | The liar stayed, since it wasted less than the tenth of the time that is allowed | The honest leader was deposed in every seed, within 3.4 s |
| a follower that is asked about a block which it lacks has its engine question the asker at once | The liar stayed, and the longest wait was still 0.31 s | The rule makes no complaint, so we ran only four seeds of an earlier form of this case, where it changed nothing |

So the first lets two liars depose an honest leader before it catches a lying one, and the second gains nothing that we could measure. We kept neither.

It would not help to have the two followers say that they were kept in the dark. The other three would then see four prompt shares, two late ones that blame the leader, and one
that is missing. Two liars can show them the same under an honest leader, whenever one honest follower is slow.

**Test:** `TestALeaderThatKeepsBlocksFromTwoFollowersIsReplaced`, which is expected to fail.

## The fix

Only trying another leader shows whose fault such a delay is. So both delays run up a second debt, of which 2 s are allowed beyond a tenth of all the time. That is five times the usual allowance.
The idea is from [the work that was set aside](../bringing-back.md).

A large input that is new is not charged. Nor is a late certificate while f seats have no link: the rest have then voted for every final block, so the leader has kept it from nobody.

**Cost.** An honest leader can be replaced if more than f seats that are up hold its certificates back for long, or if it has a very slow uplink and members keep repeating large calls.
Each such change doubles the allowance, so an hour of that causes ten at most. A liar that has a member's key can still fill its blocks with large calls that are new.

**More tests.** `TestALeaderMayTakeLongOverLargeCallsThatAreNew`, `TestAFollowerThatStallsWhileTwoSeatsAreDownDeposesNobody` and `TestDelaysThatNoLeaderEndsCauseFewChanges`.
