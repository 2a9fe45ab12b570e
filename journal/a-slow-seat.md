# A slow seat that every quorum needs

## The problem

With London lost and two machines sick, cde37b4d [refused 8.7% of 10,000 deals a second](where-the-time-goes.md#the-two-hard-cases). The sick seat's
executing thread for `cash` was 84% busy, and 2,372 deals were refused for a conflict at `customs`.

## What that thread does

We expected to find decoding, hashing and storing on it. This is its profile on the sick machine in Frankfurt, for 10 s of that run.

| | s of CPU |
| --- | --- |
| the ledger's own execution, of which making batches and leaves at the end of a block is 0.10 | 4.21 |
| passing blocks on to the block path | 0.06 |
| capturing checkpoints | 0.05 |
| hashing and signing small blocks | 0.04 |
| decoding a block that had not been decoded ahead | 0.03 |

So only 4% was left to move. Checks of signatures, Merkle trees, the archive and the store's writes had their own threads already. But the thread
also waited, and did work in vain:

- It waited for each anticipated block to be sealed, because the delivery of an earlier block came next and had to follow that.
- About 12,000 attempts were [refused with a change of tariff](bugs/tariff-change-refuses-its-readers.md), and had held their roots' allowances for up to 5 s.
- About a third of its work came in blocks that took over 128 ms. Nothing leaves such a block until it ends, so the other ledgers were idle meanwhile.

## What was tried

1. Blocks that become final queue behind the one that is being sealed, and the executing thread goes on.
2. A writer with a forecast keeps its place, and calls that were refused in a crowd retry as new ones.
3. A distant leader spreads a backlog over blocks of even size. This was [taken back](#even-blocks).

These runs were of `sick-loss:london` at 12,000 deals a second for 26 s, which is more than the 32-core machine carried. The three builds took turns in the
order of the columns, with one seed for each turn, and had no compiler's profile. Every audit passed. The third had the first form of even blocks.

| of 313,000 deals | 49ce0d20 | with 1 and 2 | and with 3 |
| --- | --- | --- | --- |
| refused | 87,950; 11,355; 18,822 | 4,536; 13,155; 9,612 | 2,819; 5,169; 2,996 |
| of those, for a conflict | 8,065; 1,954; 4,295 | 0; 0; 0 | 0; 0; 0 |
| committed a second | 7,027; 8,914; 8,453 | 9,840; 9,470; 9,580 | 10,249; 9,806; 10,196 |
| p50 in ms | 5,040; 2,899; 4,684 | 2,778; 3,105; 3,986 | 2,605; 3,031; 3,111 |
| within 5 s, in % | 50; 75; 56 | 93; 84; 73 | 92; 88; 91 |
| the slowest change of tariff, in s | 9.8; 10.9; 10.6 | 4.3; 4.0; 5.2 | 3.4; 3.9; 3.8 |
| ms in each second that the fourth busiest seat of `cash` spent on sealing, or waiting for it | 6; 15; 12 | 1; 3; 1 | 1; 3; 10 |

The last row is the gain of 1 by itself, which is about 2% of that thread's busy time. So we put nearly all of the second column's gain down to 2, though we did not run it alone.

## Even blocks

With [the patch](paths/even-blocks.patch), a block takes 200 kB of calls and as much of batches, or a fifth more than the usual block. The first form averaged
over eight blocks, and would have grown too slowly where blocks are few. The second averages over 250 ms.

In virtual time, [with a cost for each step of execution](paths/steps-in-virtual-time.patch), the first form helped in the second after a stall. These are single runs
at 300 deals a second, with costs and sizes scaled to stand for 10,000.

| | without | with |
| --- | --- | --- |
| `sick-flap:london`: p99 in the trouble, in ms | 1,439 | 1,235 |
| `sick-loss:london`, with the sick seat nearly full: p99 of the first second, and of the trouble | 1,900 and 2,069 | 1,600 and 1,981 |
| `calm`: p50 and p99 | 255 and 310 | 253 and 311 |

But virtual time has no crowding. The second form ran `calm` at 2,500 a second on eight cores of a busy machine, with 50 kB in place of 200.

| p50 in ms, in six turns of 12 to 14 s | | | | | | |
| --- | --- | --- | --- | --- | --- | --- |
| without | 1,134 | 1,206 | 914 | 841 | 1,065 | 1,756 |
| a fifth more than usual | 984 | 1,496 | 872 | 1,394 | 1,546 | 1,609 |
| twice the usual of the last second | | | | 1,493 | 1,127 | 2,456 |

Those runs are noisy, but the losses are larger than the gains. The likely cause is that the gap is long there, and what a block leaves behind waits for all of it.
A least size that grows with the gap should cure that, and has not been measured.

## What was not built

**Executing on the proposal.** In virtual time, calm `four-sites` had a p50 of 255 ms and a p99 of 310 when execution took 22% of the thread of `cash`, as it does on
seven machines. With execution free, it had 231 and 278. So hiding all of it would gain 24 ms, where those machines take 459. Without London, Virginia sees a proposal
and its notarization [2.5 ms apart](previews.md#options), so its sick seat would gain nothing. A leader that crashed would send all seven back to their checkpoints.

**Countersigning.** It would take the sick seats off a block's path, but they would still have to execute every block, and would fall behind without bound. Votes, clock
readings and the window of certificates all assume that a seat which counts is near the tip. Each would need a new rule and a model of it, so we did not begin.

## What still stands in the way

- **`locks_per_root`.** Loans begin at `cash` and lock a cargo at `title`. At 1,540 a second, 1,900 locks last for holds of 1.2 s, and a deal without London takes about
  that long. In every run above, 6,000 to 14,000 attempts met that cap and were retried. We did not count them at 10,000 a second.
- **The cost of a deal rises with the deals in flight.** A healthy seat of `cash` took 22 µs for one when all was well, and over 30 in the trouble.
