# Time, leases and suspicion

## Logical time after a leap

Format 2 has no logical time. [leases-and-the-horizon.md](leases-and-the-horizon.md) says what replaced the rule below, and why.

Leases need a time that is at or past every stamp received. The brief adds that it must go on advancing after one ledger
leaps ahead, without ledgers ratcheting each other upwards. Three rules were worked through on paper:

| rule | what goes wrong |
| --- | --- |
| the later of own time and the highest stamp | after a peer leaps by an hour and goes silent, it stands still for an hour, and no lease ends |
| add own elapsed time to the highest stamp | own time is always a little stale. A stamp received then is counted twice when it catches up, the peer adopts the surplus, and so on: a ratchet |
| keep a lead over own time, a second short of the stamp | chosen. Staleness under a second changes nothing. After a real leap, logical time stands still for at most that second |

`TestLogicalTimeAdvancesAfterALeapWithoutRatcheting` holds the third to that.

## What counts as silence

The age of the oldest unacknowledged batch would call a slow link dead. So silence is counted from the later of that
batch and the last acknowledgement of anything. The threshold is 1.4 s plus two usual round trips, up to 6 s. The 1.4 s
comes from the target: nothing older than 2 s may be held for a reachable root, and a probe, a tick and the abort's own
journey take the rest.

A link that jumps at once to a 4 s round trip cannot be told from a dead one within 3 s. It is suspected once, until its
first acknowledgement teaches the round trip. For the first 2 s nothing at all arrives over such a link, so no rule could
spare it and still free holds within 2 s.

## Forwarding hid trees from suspicion

The first rule was "a segment fails when it suspects the ledger whose result it awaits". A forwarded call breaks that:
the ledger that forwarded awaits nothing, and the one that awaits does not know where the call went. Now a ledger
remembers every peer to which it has sent anything for a tree, until the decision, and fails the tree if it suspects any.
This can abort a tree that had finished with the link. That is only a retry.

## Whom to blame

A ledger that is cut off suspects all its peers, and would name a healthy one in `unavailable`. So when one peer is late
it probes them all, and if none answers it names itself.

A holder that missed only the root used to name itself: the root would hear of it through the parent, and it was the
holder that the root lacked. That is right for one cut link, and wrong when the root has had no quorum. The first guess
was that the root's own stall leaked into its suspicion. It did not: every such reason was of the form "title gets no answer from
cash", and cash was the one that had been away.

| rule | verdict |
| --- | --- |
| the root corrects the name if it has stalled lately | not built. It needs more state, and an idle spell looks like a stall |
| whoever must put the failure on a stream to a silent root names the root, unless it hears from nobody | chosen |

`calltree bench --name split:cash --rate 1500 --duration 26s --patience 0`, once each on 16 cores of a busy machine:
1,398 of 19,994 `unavailable` refusals named a healthy ledger before, and 0 of 18,233 after. In the second run 981 calls
were refused as `overloaded` by title instead. A holder can still be named in the moment when the parent has heard from
the root again and the holder has not.

## A queue that would have grown for the whole partition

When a holder suspects the root, the brief sends failures to the root and through the parent as well. With one link cut,
the root may never suspect that holder, since it never hears of it. It keeps starting trees, and each adds a failure to a
stream that does not drain. Now a failure goes through the parent instead, when the root is suspected and the parent is
not.

## Timers

There is no timer heap. At most every 50 ms, a block walks the list of undecided trees. That is a few thousand pointer
reads, and there is no second structure to keep in step, or to restore in the same order.
