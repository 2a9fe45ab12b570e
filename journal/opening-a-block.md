# Opening a block when its input has come

## The problem

On six 2-core machines, half of each step of a deal was the wait for the next block: 31 ms of about 65. More frequent blocks shorten that wait, but
each block has a fixed cost, so they fill the machines and lengthen the tail. We wanted a shorter wait from the same number of blocks.

All runs are the standard mix at 3,000 deals a second on one set of those machines. Each table is one run of three to four minutes, in which
[every validator switched variants](leaders-first.md#how-we-measured) every 5 to 8 s. Times are in milliseconds. To learn the noise, one run had four
identical variants. Their p50 was 364 to 384, their p90 476 to 539, and their p99 608 to 699.

## A common timetable did not work

Our first guess was that the ledgers get in each other's way. Every block needs about 11 ms on every machine, so six ledgers that took turns within a gap of 70 ms
would each find the machines idle. We put the blocks on a grid of the wall clock ([the patch](paths/phases.patch)), and kept the clocks within a millisecond.

| with a gap of 70 ms | p50 | p90 | p99 |
| --- | --- | --- | --- |
| each ledger by its own clock | 608 | 889 | 1,147 |
| evenly spaced, in the order of their names | 599 | 799 | 969 |
| spaced by their work, in the order that a model preferred | 612 | 925 | 1,167 |
| all at the same moment | 564 | 735 | 913 |

Taking turns did not shorten ordering or execution at all. Most of a block's time is messages, syncs and waits behind background work, and not other ledgers' blocks.
Opening all blocks together looked better, but did not last. Once [blocks were cheaper](cost-of-a-block.md), it gave 530, 638 and 802 against 511, 596 and 694.
A block that is late then costs its trees a whole gap, and all the machines are busy at once. A grid would also have needed clocks that agree.

## Waiting for the usual input

A busy ledger's input is not a trickle. It comes in one large delivery for each block of each source, and a block that opens just before one makes hundreds of trees
wait a gap. So we let the leader wait for its usual sources, between a least and a greatest gap. Each source is weighed by the bytes that it usually brings.

| | mean gap | p50 | p90 | p99 | a validator's CPU, in ms a second |
| --- | --- | --- | --- | --- | --- |
| by the clock | 58 | 480 | 586 | 827 | 146 |
| all sources, from 50 to 80 ms | 72 | 422 | 527 | 626 | 134 |
| half of the bytes, from 45 to 90 ms | 48 | 392 | 567 | 787 | 164 |
| two thirds, from 45 to 90 ms | 60 | 359 | 575 | 965 | 151 |
| **two thirds, from 30 to 90 ms** | 66 | **319** | **436** | **545** | 140 |

We had expected the leaders to fall into step, with a gap of one block's time. They form a wave instead. `cash` opens a block when `fx` and `customs` have delivered,
they open theirs when `cash` has, and so the gap is about two blocks' time while a batch hardly waits. The ledgers also stop colliding, which the timetable failed to achieve: a
leader's wait for shares fell from 10 to 6 ms. When a machine is slow the wave slows down with it, so no queue forms.

An earlier model had promised only 15% at p50 and 5% at p99, so we had not built this. That model kept the least gap high and the
time of a block fixed. A low least gap matters most, since it lets a ledger that is out of step catch up. Waiting for every source is worse than waiting for two thirds,
because the thin ones then hold up the rest.

The form that we kept takes its bounds from the gap, and replaces the shorter gap that full blocks had on idle machines.

| | p50 | p90 | p99 |
| --- | --- | --- | --- |
| by the clock | 470 | 558 | 688 |
| from 0.4 to 1.5 gaps | 379 | 562 | 784 |
| from 0.2 to 1.5 gaps | 375 | 516 | 740 |
| from 0.4 to 2.2 gaps | 368 | 460 | 549 |
| from 0.4 to 1.5 gaps, for 58% of the bytes | 397 | 519 | 662 |

A longer wait keeps the wave whole through a slow moment. A second run, with twice the deals for each variant, gave 436, 600 and 738 for 1.5 gaps, and 404, 541 and 728 for two.
Three gaps were no better than 2.2. A leader may not leave much more than two, or its followers would count the lull against it.

On 32 idle cores the best choice differs, because more blocks cost nothing there. These are medians of three alternating runs of 15 s.

| | p50 | p99 | CPU-ms a deal |
| --- | --- | --- | --- |
| by the clock | 184 | 231 | 4.9 |
| **at most 1.5 gaps** | 143 | 195 | 5.3 |
| at most 2.5 gaps | 178 | 243 | 3.6 |
| 84d74fa | 140 | 189 | 6.4 |
| 93253d6 | 200 | 247 | 5.5 |

So the limit is two gaps, and one and a half while there are cores to spare.

## What it depends on

The share of two thirds was chosen on one scenario. A load with one source, or with many even ones, forms a simpler wave or none, and then the gap is somewhere between the bounds.
If blocks become too frequent, contention widens the gap and both bounds with it. A ledger with thin streams goes by the clock as before.

One thread for each follower's Go code takes 6% less CPU, but gave 408, 637 and 885 against about 370, 500 and 650 here, so it is not used.

## The rules in detail, as of 0.7.0

Each validator measures how long its threads wait for a core, which only Linux reports. They all go by the third highest of those figures,
which two liars cannot move. A distant ledger with seats away goes by the slowest seat that its quorum still needs, and does so until they
have been back for 5 s. The gap is 16 ms where cores are idle. On busy machines it grows until about a third of the CPU is idle, up to
70 ms, or up to 210 ms if blocks are slow to be certified.

A ledger that regularly gets input from other ledgers opens a block as soon as most of that has arrived, even if that is somewhat early or
late. Ledgers that feed each other thus fall into a rhythm in which each block opens just after its input has come.

| load | on idle machines, blocks are |
| --- | --- |
| a few deals a second | opened as soon as a tree needs one, or 6 ms after the last |
| light, with under 2 KiB from other ledgers in a block | up to 36 ms apart, since a further block would save few trees any time |
| heavier | 6 to 24 ms apart |

Within a block, submitters take turns and get about equal bytes.

### Bandwidth

A leader sends each block to six others, so its uplink needs six times what the ledger takes in. It learns how much it can send in about one
gap, and puts no more than that in a block. A burst therefore waits in the validators' pools of requests, and votes never queue behind it
for long.
