# Leaders stay put, and run first

## The problem

At 93253d6, six 2-core machines carried 3,000 deals a second with a p99 of 2 to 4 s. The slow seconds came when a leader's machine was
full while others were a third idle. Five of seven hide a slow follower, but not a slow leader. Leaders also piled up: in our first run, five
of six ledgers had another leader within a minute, `cash` and `title` led on one machine, and p99 was 8.4 s.

## How we measured

A machine's speed changed by up to two times within half a minute, so we compared variants within one run. Every validator read a list
of variants and took the next every 8 to 10 s by the wall clock ([the switches](paths/switches.patch)). Deals due in the first 2.5 s of a
window, or in its last 0.8 s, were left out. Each table below is one run of two to four minutes, with 55,000 to 140,000 deals for each
variant. Compare only the rows of one table. A backlog spills into the next window, so p50 and p90 are more trustworthy than p99.

## What each change gained

The gap was fixed at 70 ms, with one leader on each machine. Times are in milliseconds.

| each on top of the last | p50 | p90 | p99 | the leader's execution | ordering |
| --- | --- | --- | --- | --- | --- |
| nothing | 1,801 | 3,038 | 4,733 | 18.3 | 29.2 |
| the leader's niceness ten lower | 809 | 1,762 | 2,354 | 8.1 | 18.4 |
| a time slice of 10 ms | 787 | 955 | 1,117 | 7.2 | 17.5 |
| [compressed payloads](compression.md) | 672 | 853 | 1,024 | 6.5 | 13.8 |
| the leader preempts on waking, with a slice of 2 ms (not kept) | 678 | 857 | 1,056 | 7.1 | 13.1 |

The second row's window followed the first's, and inherited its backlog. So its tail overstates what the slice gains.

## The preferred seat

We weighed three ways to bring the lead back to seat 0.

- **Three wishes**, as for any other change. Two liars and one honest validator could then give it to a liar again and again.
- **An interlude term** between ordinary ones. One honest complaint and two liars would land on it with nobody's consent.
- **Five welcomes, and then a wish** for the next term of seat 0. We built this. It adds one field and no signature.

The whole-validator simulator found two flaws. A wish for term 7 also counts for terms 1 to 6, so two liars who wished for the next term
could stop the lead there, on its way. A validator that has welcomed the seat now goes all the way whenever it leaves a term. The lead can
still pass through another seat for a few delays, so the simulator excuses a change only if seat 0 leads within half a second of it. The second
flaw was that a newcomer in seat 0 had a clean record, and took the lead 0.4 s after a removal, before it had links to other ledgers.

We had planned to give a leader with a good record a credit of a few seconds, so that a slow spell would depose nobody. With priorities, the
runs without a fault had no change of leader to prevent, and a credit would have let a leader that is slow for good stay longer. It was [built later](honest-leaders.md#a-few-slow-seconds).

## A late leader

We meant to let followers carry batches and answer clients while the leader's own execution is late. We first measured how long after five
others the leader finishes a block. The mean was 5.0 ms with no priority, and 0.03 to 0.3 ms with it, in a step of 65 to 80 ms. We built
the route later all the same ([the patch](paths/late-leader.patch)). A leader that has five shares before it has executed the block hands them to the follower that was
first. That one makes the certificate and carries the batches, and the leader goes on proposing.

| within one run | p50 | p90 | p99 | how late the leader is |
| --- | --- | --- | --- | --- |
| with priority | 337 | 425 | 530 | 0.1 |
| with priority, and a follower that stands in | 350 | 456 | 633 | 0.1 |
| without priority | 375 | 482 | 595 | 0.7 |
| without priority, and a follower that stands in | 363 | 478 | 649 | 0.7 |

That is no gain beyond the noise, so it is not kept. Blocks had become cheaper by then, and even without priority the leader was seldom last. The patch does not
answer clients from the follower. That would need a second session for each client, for a gain of at most the last column in each step.

## What did not work

| tried | result |
| --- | --- |
| The two seats before the leader run after the other followers, as spares | p50 572 against 606, and p99 767 against 1,111, in one run. In the next, 756 against 742, and 1,443 against 1,137. We took it for noise |
| The spares are whichever followers are seldom in a certificate | p50 616 against 606, and p99 1,512 against 1,111 |
| A slice of 30 ms | p50 639 against 606, and p90 1,008 against 850 |
| One thread for a follower's Go code | p50 607 against 606 |
| 200 MiB between collections | p50 719 against 647. The heap was still touching new pages, which is costly in these virtual machines |
| Huge pages on half the machines | No difference that we could tell from the machines' own |

## The gap

We had believed that contention falls as the gap grows, and so steers it. It hardly does. A follower waited 1.17 ms for each turn at a gap of
63 ms, 1.02 at 88 and 1.09 at 130, because fewer blocks are longer ones. Crowded machines therefore just sat near the limit of 100 ms. The time
that a block takes to be certified does show real overload, so the limit is now 70 ms or one and a half times that, whichever is more.

| limit | mean gap | p50 | p90 | p99 | validators' cores |
| --- | --- | --- | --- | --- | --- |
| 100 ms | 91 | 731 | 904 | 1,087 | 7.0 |
| 75 ms | 73 | 663 | 871 | 1,090 | 7.5 |
| **70 ms, or more while blocks are slow** | 70 | **654** | **818** | **972** | 7.5 |
| 55 ms, or more while blocks are slow | 62 | 702 | 891 | 1,057 | 7.7 |

Half of a step is the wait for the next block. In a model of the deals' paths with the same number of blocks, cutting a block as soon as
the usual amount of input has arrived gave 15% at p50 and 5% at p99. The best fixed phases between ledgers gave 15% and 9%. We put both aside, because the
first defeats the clients' timetable, and the second needs one period for all ledgers. That was a mistake: [when we built them](opening-a-block.md), the first gained far more.

## What was left

Going from 11.7 to 16.3 blocks a second cost 1.3 cores, which is 6.8 ms for each block on each validator. At 14 blocks a second that is 4 cores,
and the deals themselves take 3.4. Pairings are about half of it. A p99 of 0.5 s needs a gap of about 45 ms, and so 6.3 cores for blocks alone, of the
9 that validators can have. It is out of reach until a block costs half as much.

The two-round shape would not do that here. Ordering takes 14 ms, but a follower's checks of the same block take 11 ms beside it, so executing sooner
could save about 3 ms of a step. That figure is calculated from the stages, and [the earlier trial](votes-and-syncs.md) still stands.
