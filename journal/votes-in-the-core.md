# A distant block in thirty messages and one sync

## The problem

Between distant validators every vote went to everyone, and the leader sent both certificates as well. Ordering one block took 102 messages and two syncs on each validator,
and each message wakes a thread. Yet only two things are on the path of a deal: the votes to notarize of the five seats that make the quorum, and their shares.

## The options

| option | messages | why, or why not |
| --- | --- | --- |
| As it was | 102 | |
| Everything through the leader, as near validators do | 30 | It adds a delay to each hop, which is a third of its wires |
| Far seats stand by, and wake at the first overdue vote | 22 to 28 | Not built. Its prototype took the worst second of a lost site from 1.6 to 2.1 s, since nobody far away has voted for the blocks in flight. It also needs a fixed distance that counts as far |
| **Every seat votes to the leader, and the signers of its certificates also to each other** | 30 | Chosen. No distance is named, and far votes are always on their way |
| The same, with each vote to finalize as a message of its own that waits for a write | 48 | Not built. It needs no timer in the replica, but each message is still decoded and stepped |

The counts of the first row and the chosen one are measured by `TestADistantBlockCostsThirtyMessagesAndOneSync`, with the routes off and on. That also finds 98 syncs for 50 blocks before, and 50 now.
The other rows are calculated.

Three things ride on messages that are sent anyway (`replica/quiet.go`). The leader's vote goes with its proposal, and its certificates with the next. A follower's vote to finalize waits
until the block has been executed, shares the sync of its digest, and leaves for the leader in the same write as the share. The core gets that vote with the next vote to notarize.

We first meant votes to finalize to go to the leader alone. Two things need the core to have them. A validator anticipates only eight blocks past the last final one, and at a round trip
of 80 ms the leader's certificate would come about seven blocks late. And each validator finds its round trip from whose votes are overdue, so that no leader has a say in it.

## What it gains and costs

In virtual time, which has no cost for a message, the routes should change nothing. These are p50 and p99 in ms of `TestLatency`, one run each.

| | before | with the routes |
| --- | --- | --- |
| four sites | 253, 286 | 248, 275 |
| without London | 783, 1,099 | 789, 1,094 |
| all 80 ms apart | 911, 1,061 | 913, 1,062 |

A follower learns that a block is final up to a gap later than before. That shows only to a client that asks a follower.

The wait for a ride was first two gaps. With a gap of 50 ms that would have outlasted the silence after which followers call the roll, so it is now at most a gap and 24 ms.

## The quorum's copies first

On seven machines, ordering took 41 ms for 17 of wires, and the leader sent 46 MB a second. Its six copies of a block shared the uplink, though the block waits for only four. A seat that is
outside the core and clearly further away than the quorum is now sent a proposal of 16 KiB or more up to 8 ms later.

This has been measured only in virtual time, in one run each, on one ledger with 62 blocks a second. The figures are the mean ms from a call until its block is executed.

| uplink, and the size of a block | before | now |
| --- | --- | --- |
| 1,000 Mbit/s, 38 kB | 35.7 | 35.2 |
| 400 Mbit/s, 38 kB | 38.8 | 37.0 |
| 200 Mbit/s, 38 kB | 44.6 | 43.4 |
| 100 Mbit/s, 26 kB | 47.8 | 46.1 |

## Not done

Near validators still sync twice for each block, since they do not anticipate. The same hold would save them a sync and two delays, but a lying leader could then send two of them back to their
checkpoints on every network. [An earlier measurement](three-delays.md#two-rounds-again) bounds that gain at 11% of p50.

## The rules in detail, as of 0.7.0

### Where votes go

On a local network a block takes five steps and 30 messages:

1. The leader sends its proposal to the six others.
2. Each sends the leader its vote to notarize, without waiting for its disk.
3. The leader sends everyone the notarization. It may propose the next block from here on.
4. Each validator syncs its log, and sends the leader its vote to finalize.
5. The leader sends everyone the finalization.

Between [distant validators](../docs/design/blocks.md#distant-validators), the seats that have signed the leader's certificates in the last 32 slots are
the **core**. They also send each other their votes, so each sees a block notarized after two message delays. With five seats in Europe and
two in Virginia, a block again takes 30 messages:

1. The leader sends its proposal to the six others, with its own votes and its latest certificates.
2. Each sends the leader its vote to notarize. The four in the core also send it to each other, with their last vote to finalize.
3. Each executes the block, syncs its log once, and sends the leader its vote to finalize in the same write as its share.

Seats outside the core still vote, so the loss of a site waits for nobody to wake. The first certificate that needs them goes out at once,
and brings them into the core. What finds no message to ride on is sent by itself after somewhat more than a gap, and within 100 ms. Before
format 7, distant validators send every vote to everyone.
