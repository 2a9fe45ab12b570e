# Idle cores, fought-over records and distant validators

93253d6 was tuned for crowded machines, and was slower than 84d74fa on one with cores to spare. All runs here are on 32-core AMD EPYC
virtual machines, with BLS and the audit, and last 6 to 25 s. Variants were switches in one binary. A figure is one run unless it has a
range. The p99 of so short a run at 3,000 deals a second is mostly its first second: later seconds have about 160 ms.

## Where a hop's time went

The leader now reports its phases. These are means in ms, and a deal is seven hops.

| | gap | wait | check | order | execute | certify | p50 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 3,000 a second, before | 18.1 | 8.2 | 2.4 | 4.6 | 1.0 | 3.6 | 168 |
| 3,000, after | 14.9 | 7.6 | 0.7 | 4.4 | 0.8 | 3.6 | 136 |
| 100, before | 14.7 | 6.4 | 2.0 | 4.0 | 0.2 | 2.9 | 124 |
| 100, after | 16.2 | 7.5 | 0.5 | 3.9 | 0.2 | 2.8 | 118 |

## Spending spare cores

Each row adds to the last one that was kept.

| at 3,000 a second | p50 | cores | |
| --- | --- | --- | --- |
| before | 168 | 15.3 | |
| the leader checks a delivery when it arrives | 154 | 15.0 | kept |
| a floor of 11 ms for the gap | 144 | 16.3 | |
| a floor of 16 ms, less 8 for full blocks | 131 to 142, and 159 on a busy host (7 runs) | 18.1 to 19.6 | kept |
| the same, less 11 | 129 | 20.5 | within the noise |
| the whole gap halved for full blocks | 132 to 143 (3 runs) | 20.6 to 21.9 | no gain |
| 84d74fa | 120 to 148 (4 runs) | 18.9 to 20.7 | |

| at 100 a second | p99 | cores | |
| --- | --- | --- | --- |
| before | 155 | 11.9 | |
| the leader checks a delivery when it arrives | 151 | 12.7 | kept; p50 fell from 124 to 113 |
| patient batches wait 100 ms, and followers leave their own certificate for three gaps | 144 | 12.1 | only the first was kept; they were not timed apart |
| a floor of 10 ms | 135 | 14.8 | too costly |
| a floor of 16 ms | 145 to 152 (4 runs) | 10.9 to 11.2 | kept |
| 84d74fa | 125 to 130 (4 runs) | 11.4 to 12.3 | |

No single floor suits both loads. The light one needs 16 ms to keep its cores down, and the heavy one needs 8 ms. A block's size tells them
apart, 1.7 kB against 16 kB, and every validator sees the same sizes. Past about 20 cores a shorter floor gains nothing, because contention
widens the gap again. Cutting a block as soon as the usual amount of input has arrived gained 15% in a model, and was not built.

Reading and writing sockets through the runtime, in place of the raw system calls, took 12.7 cores against 12.1, and 12.1 against 11.0, at
100 a second. So the raw calls stay. The 5 ms threshold for sealing behind has still not been timed.

## Contention tipped over because of deadlocks

We took the tail of `contention` for a queue that grows once a deal outlasts the time between its calls, and expected shorter hops to cure it.
They did not: with a p50 of 134 ms, its p99 was still 5.4 s. Inspections and repayments lock in opposite orders. Each deadlock lasted 250 ms and
two round trips, and the calls that queued up meanwhile made the next one likelier. 84d74fa has the same rule, and tipped over in one run of four.

| an older tree wounds a younger one after | p99 in ms |
| --- | --- |
| 250 ms and two round trips | 1,648; with other gaps, 5,416 and 7,002 |
| 50 ms and two round trips | 640 |
| one round trip | 219 |
| one round trip, and at least 50 ms (kept) | 228, 292 and 535 |
| no wait | 346 |
| 84d74fa | 170, 170, 173 and 1,925 |

With no wait, holders that were about to finish are probably aborted too. An older tree meets a younger holder only when they reach a key out
of order, which the standard mix seldom does. `slow` had a p99 of 4,953 and 5,051 ms against 5,394 and 5,831 at 93253d6, and `hot-account` 220 and 252
against 236 and 242. The simulator missed the problem because it demands that fights end, and not that they end soon.

## Distant validators

`wide-area` adds its 40 ms when the load begins, and a link counts as distant only after 5 s. Our first runs lasted 8 s, and so measured
mostly that start, in which p50 is 2 to 3 s and p99 4 to 5 s. These are the p50s of single seconds, from the ninth on.

| | p50 in ms |
| --- | --- |
| shares go straight to the other ledger's leader, and the leader proposes one slot early | 1,488 to 1,537; on the final code, 1,441 to 1,507 |
| without that shortcut | 1,794 to 1,980 |
| without the early proposal | 1,506 to 1,627 |
| a distant leader's blocks may take a round trip longer to send | 1,472 to 1,507, which is no gain; not kept |

The shortcut gains about 18%, so it is back. Its joined deliveries now also give clients their acknowledgements. The early proposal gains about 4%,
and stays. Two of the four runs that lacked one or the other refused deals, 777 and 3,468 of them. We did not find out why. None of the runs with both did.

[Later work](three-delays.md) took a delay out of each hop. At this point, **the target of 1.4 s was missed by 6%.** A hop takes about 210 ms, of which 160 are four delays. Most of the rest is the wait for a slot. Validators
vote for a block only when its parent is notarized, so there is one block in each delay however early it is proposed. These are calculated, not measured:

| | a hop | p50 | what it needs |
| --- | --- | --- | --- |
| validators vote for a child of the block that they have voted for | 185 ms | 1.3 s | new rules for the reserved vote and for abstaining after a restart, which both assume one open slot |
| the two-round shape, in which the share is the second vote | 170 ms | 1.2 s | executing a block once it is notarized, and so undoing one that is then skipped |
| both | 145 ms | 1.0 s | |

The two-round shape would save one delay in each of seven hops, or 280 ms. On one machine it would save a vote and its certificate, which is perhaps 2 ms of 17.
The first row is the cheaper way to the target, since execution stays final.
