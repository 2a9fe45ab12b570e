# The tail when nothing fails

## The problem

On seven machines at four sites, 10,000 deals a second had a p50 of 0.69 s and a p99 of 1.11 s, where virtual time gives a p50 of 0.24 s. We expected stops to set that p99: checkpoints, the collector and slow syncs.
That was mostly wrong. Within one second, p99 was about 1.25 times p50. But p50 itself wandered between 0.45 and 1.0 s, for minutes at a time. A near quorum needs all five European machines, and such machines lost
up to a third of their time to their hosts. The collector took 2% of a validator's CPU in the profiles of a short run.

## Where a hop's time goes

[A patch](paths/stamps-and-switches.patch) logs each step of each block on every validator. A step ends when the fifth validator has taken it. These are means in ms for the blocks of `cash`, weighted by the bytes
that they send on. Each column is one run of 8 to 14 s on a quiet 32-core machine.

| | four sites | the same, with disks in memory | all 80 ms apart, at 3,000 a second |
| --- | --- | --- | --- |
| from the proposal to the votes | 14.1 | 12.6 | 40.3 |
| until the block is notarized | 12.6 | 11.4 | 39.8 |
| behind earlier blocks, and decoding | 5.3 | 1.4 | 1.2 |
| executing | 17.7 | 13.2 | 3.5 |
| hashing, signing and the digest's sync | 3.7 | 1.7 | 2.3 |
| the crossing and the join | 12.2 | 9.4 | 41.0 |
| the wait for the destination's block, which is up to 17 ms from other ledgers | 7.8 | 7.7 | 6.7 |
| a hop, and what the wires need | 73.5 and 24 | 57.3 and 24 | 134.7 and 120 |
| a deal's p50 | 522 | 431 | 1,028 |

Executing and waiting both grow with the gap between blocks. The three steps that are messages grow when it shrinks, because a distant block costs each validator about 7 ms of CPU whatever it holds.
Gaps of 16, 26 and about 33 ms gave a p50 of 694, 515 and 522 ms. So the pace is at its optimum, and that is flat.

## Checkpoints

No block could be anticipated after a checkpoint until that was final and one thread had copied what was in flight. A near ledger did not even sign the block until then.
Now the share is signed first, the copy is made on all cores but one, and a distant validator goes on at once. It does not do that around a rotation or a switch of format, or if it would have to wait for the disk.

| | before | after |
| --- | --- | --- |
| the usual second's p99 without London, in virtual time at 200 a second, with one seed | 840 ms | 809 ms |
| the copy on four sites at 10,000 a second: median and longest. The machines differ, and the first was shared | 14 and 101 ms | 6 and 17 ms |

In another run on the same quiet machine, whose cores were fuller, the longest was 117 ms. The replay of `cash` has ten times the load in flight. On eight cores of a shared machine, its longest stop was 82 ms (66 to 119) in three runs, and 64 (58 to 77)
once the block's hashing and the joining of the parts were spread too. **That misses the aim of 20 ms.** What remains is encoding the trees, with no one large cost. A copy on write would have no stop at all, but every change of a tree or a hold would have to ask
whether a checkpoint is under way. We did not build it, since below the peak the executing thread is usually idle for longer than the copy now takes.

## Eight switches that gained nothing

A machine's speed drifts by more than any of these could gain. So in one run of five minutes on the seven machines, each switch took a random level every 4 s, and a regression gave each its effect.
The run had a p50 of 614 ms and a p99 of 899, with [a bug](bugs/change-log-hid-participants.md) that added a block to every deal. The standard errors are 1.6 to 2.7 points.

| switch | p50 | p99 |
| --- | --- | --- |
| a gap of at least 28 ms, to spare the slowest machine | −1.9% | −1.4% |
| the same with 42 ms | +6.3% | +6.9% |
| four more uncertified blocks | +2.6% | +1.4% |
| three threads for Go code, in place of eight | −2.1% | −1.2% |
| four threads for execution, once one would be a fifth busy | +1.7% | +2.1% |
| [one sync for the vote to finalize and the digest](paths/shared-sync.patch) | −1.1% | −0.6% |
| votes to finalize go only to the leader | −2.8% | −2.4% |
| blocks open by the clock, and not [when their input has come](opening-a-block.md) | +4.2% | +3.7% |
| a time slice of 1.5 ms | −2.6% | −0.8% |
| ordinary scheduling in place of batch | −2.1% | −0.9% |

None is kept. With 42 validators on one disk, the shared sync gave −7%, but with an error of 5 points. It is the one to try again, since disks in memory gain 17% there.
On six cores at 3,000 a second, anticipating with one sync gave +1%, and a greatest gap of 45 ms +10%, with errors of 5 to 6 points.

## What is left

- Execution could overlap the votes to notarize, for about 9 ms a hop. That needs [a ledger that can undo a block](previews.md#options).
- Each of the three messages takes 3 to 5 ms more than its wire, in wake-ups, checks and waits behind syncs.
- Less CPU for a block or a deal shortens every row, because the gap follows it.

## All validators 80 ms apart

The p99 of 1.75 s was the run's first second. The benchmark started the validators as neighbours, and added the delay together with the load. They need up to 1.3 s to believe that a route has grown,
and until then they open one slot at a time. The benchmark now starts them at their distance, as it does for a layout. **That changes the measurement, and not the product:** a route that really grows still costs that second.

Three runs of 20 s at 13b746c0, with the patch's logging on, then had a p50 of 1,024 ms (1,018 to 1,042) and a p99 of 1,134 (1,108 to 1,184). A change of tariff takes its own second's p99 to about 1.23 s.
**The aim of 0.95 s for p50 is missed.** A hop takes about 142 ms: 120 for the wires, 8 for handling its three messages, 9 for the wait, 3 for executing and 2 for the sync. It would have to lose half of those 22.

## Other runs of that build

Without London, one run had a p50 of 0.9 to 1.6 s and a p99 of 1.0 to 1.8 s, by the second. The checkpoint's copy took 23 ms there, and 97 at most. So the gain in virtual time has not been confirmed on real processes.

On six cores at 3,000 a second, p99 was 540, 691 and 789 ms in runs of 10 to 15 s, against 774, 658 and 531 for e5075f8. The first two pairs had an earlier build. The cold start sets those figures,
and after it a second's p99 was 1.2 to 1.6 times the older commit's. In a fourth pair the host took away cores, and 5% of deals were refused. A ledger there waits 9 to 41 ms for its block, and the cores are full.
