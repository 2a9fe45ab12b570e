# Three delays for a hop

## The problem

With 40 ms between all validators, a deal took 1.5 s, against a target of 1.4 s and a goal of 1.0 s. It is seven hops. Each
[took four delays](idle-cores-and-distance.md#distant-validators) and about 50 ms more, of which 21 ms were the wait for a slot. The first
five seconds of a run were twice as slow, because a link counted as distant only after that long.

There were two instruments. Real runs used one 8-core virtual machine at 1,000 deals a second, with BLS and the audit. Variants took turns of 9 s within one
run, and a figure is the median of four turns' p50. Such a machine is short of cores for distant validators, who send everything to everyone. So the simulator of
whole validators stood in for a machine with cores to spare: three ledgers, 40 to 45 ms between machines, and syncs of 1 ms or 5 ms. Its figure is the mean simulated time
from a block to the block that takes its batch. Nothing here was run on 32 cores.

## What each change gains by itself

Each row differs in one thing from the first, which is what we kept.

| | 8 cores: p50 in ms, and its range | simulated hop in ms | simulated messages |
| --- | --- | --- | --- |
| as kept | 1,289 (1,259 to 1,418) | 160 and 183 | 1 |
| no block is executed before it is final | 1,603 (1,568 to 1,679) | 201 and 230 | 1.01 |
| and no shortcut either | 1,886 (1,859 to 1,995) | 240 and 271 | 0.94 |
| no early proposal | 1,252 (1,240 to 1,306) | 175 and 190 | 0.68 |
| the vote to notarize goes before the sync | 1,368, against 1,305 in its own run | 159 and 180 | 1.20 |

So executing early gains 20%, and the shortcut another 15 to 16%.

## Executing a block before it is final

We had put this aside twice, because it seemed to need undo, a slot in the header, and a way to hold back every effect of a block. Each turned out
to be small once the aim was only the hop between two ledgers.

- **One block ahead is enough.** A slot lasts at least one delay, so a block becomes final just as its child is notarized. The driver keeps one result
  aside, and the block path hears of it only when it is delivered. So there is no effect to hold back.
- **The early share goes only to other ledgers.** A validator keeps the first share of each seat for a height. Had two honest ones sent their own ledger shares of an abandoned
  block, two silent liars could have left that height without a certificate for good. The other ledger's leader keeps shares by their digest.
- **The slot need not be in the header,** if a validator anticipates only in the slot after a final block. We first thought that this rule was needless here, since one certificate of skips covers
  every slot since the parent, and so none can be made once three honest validators have signed. But a rival in a slot between two copies of the payload starts a new span.
  `gatherSignaturesAcrossSlots` plays that attack.
- **Undo is a restart from the checkpoint,** which exists already. It befalls at most two honest validators. The earlier objection was that a lying leader could force it again and again. Now a validator that
  has been misled once executes only final blocks for ten minutes, which costs one delay in each hop at worst.

Three things outside the block path could see the early state, or contradict it:

| | what we did |
| --- | --- |
| The log's record of what was signed would have stopped a validator whose block was abandoned. Leaving the signature unrecorded would have hidden a changed binary after an upgrade. | The record names its block. |
| An export, and the answer on a tree's fate, read the ledger directly. | They wait until the block is final. |
| So do inspections. They cannot wait: a ledger that loses its quorum under load almost always stops with a notarized block, and that is when operators look. | They may show it. A proposal is built on what three validators report, so a block with a decree is never anticipated. |

The random worlds of whole validators had no fault that was aimed at this. Votes go to everyone at once, so a plain partition leaves a block notarized for all or for none. Half of the
partitions of distant worlds now strand a leader and one follower with a notarization that nobody else has. In 4,000 seeds, validators went back 34 times.

We also thought through finalizing on seven votes of seven, which saves the same delay with no undo. It needs a sync before the first vote, and new rules for skipping, so a new proof. It also stops
gaining as soon as one validator is down. It was not built.

## The shortcut could stay broken for good

The first runs gained much less than the 280 ms that we had calculated. A shortcut carries only its own block's batches, and was dropped if earlier ones had not come. It now ran two delays
ahead of the certified batches, and blocks came more often than that. So after one gap every later shortcut found a gap too. Every stream begins with one, while its leaders find each other.
The destination now keeps a joined delivery until the batches before it are there. That gained 4 to 5% in the simulator. On 8 cores it was within the noise.
The tests had missed it because their only distant stream never lost a shortcut.

## Proposing without waiting for a slot

| option | result |
| --- | --- |
| The leader proposes one slot early, as before | It gains 4 to 9% in the simulator, and 27% on 8 cores with 100 ms links (one run each, twice). With 40 ms links there it lost 5%, and 12% with the gap forced to 16 ms. |
| **The same, only while the gap is less than a delay** | Kept. The loss on 8 cores is then 3%, which is within the noise. |
| Validators also vote for the child of the block that they have voted for, so two slots are open | Without early execution, the simulated hop falls from 201 to 192 ms, and from 230 to 208, for 60 to 80% more messages. With it, the hop rises from 160 to 178 ms, because blocks are then notarized two ahead of the last final one. [The patch](paths/two-open-slots.patch) also makes every restart abstain for two more slots. It was not run on real machines, which are short of cores already. |
| The vote to notarize does not wait for the sync of the vote to finalize | We blamed that sync for the early proposal's loss. With the logs in memory the loss remained. [The patch](paths/vote-before-sync.patch) gains under 2% in the simulator, and loses 5% on 8 cores. |

## Two rounds, again

The [fast path of two rounds](paths/two-rounds.patch) was moved to 4ebce4e, and ran in turn with that commit on 8 cores. It has none of the slow path, so this is the most that it can gain.

| p50 in ms, and CPU-ms a deal | three rounds | two rounds |
| --- | --- | --- |
| near, 1,000 a second, four runs | 278 (256 to 311), 4.70 | 250 (219 to 288), 4.56 |
| near, 3,000 a second, four runs | 486 (408 to 518), 2.09 | 425 (372 to 459), 1.97 |
| 40 ms apart, 1,000 a second, two runs | 1,297 and 1,300, 4.5 | 1,262 and 1,269, 4.4 |

At a distance, executing early has taken nearly all of its gain. Between near validators it would gain about 11% of p50 and 3 to 6% of the CPU, though the ranges overlap. That is worth having, and we did not
build it. There the share would replace the vote, so a certificate would have to serve as a finalization for fetching and restarts, a seat would need two shares for one height, and a lying leader
could send two validators back to their checkpoints on every network, not only on distant ones.

## The first seconds

A round trip was the least of the last 5 s. We could not simply shorten that, since a follower's link to another is measured only every few seconds, and one slow ping on a busy machine would
send every vote to everyone. Now a ping that takes twice the least, and at least 8 ms, is followed at once by another. One quick answer ends that, and 0.3 s of slow ones replace the old figure.

| 8 cores, p50 in ms of the deals that were due in second | 0 | 1 | 2 | 3 | p99 of the run |
| --- | --- | --- | --- | --- | --- |
| before, one run | 2,972 | 3,146 | 3,166 | 2,914 | 3,453 |
| after, without early execution, three runs | 1,814 to 1,960 | 1,701 to 1,962 | 1,748 to 1,780 | 1,746 to 1,797 | 2,323 to 2,493 |
| after, with it, three runs | 2,051 to 2,082 | 1,552 to 1,694 | 1,442 to 1,737 | 1,460 to 1,663 | 2,149 to 2,272 |

The first second is still slow, because the first ping after the change can be a second away.

## What is left

Three whole runs of 30 s on 8 cores had a p50 of 1,349, 1,397 and 1,625 ms. At 3,000 deals a second that machine is too small, and takes 2.1 to 2.2 s.

With 100 ms links and 500 deals a second, p50 was 3.2 s, where the leaders' phases add up to 2.8 s. Without the early proposal it was 4.4 s against the same 2.8 s, and rising. One longer run,
in which the two took turns, refused 3% of its deals. Even traffic made no difference, and we did not find the cause. Waits behind the writes to tariffs are our guess.

The goal of 1.0 s is not met. Twenty-one delays are 840 ms, and the waits for slots add at least 140. The block path also has more routes and constants than at 93253d6, not fewer: both of the routes that we
timed gain too much to delete. "Distant" is now one constant, of 8 ms.
