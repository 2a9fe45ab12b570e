# One block path

## The problem

At 84d74fa a block took 132 messages, and every validator joined and checked its certificate by itself. Three validators carried each
batch, and each delivery was checked alone as it arrived. Six 2-core machines carried 1,500 deals a second.

The code that did this was four packages around the engine. Three had a lock, a clock and a timer of their own, and two of those
polled. The simulator imported none of them, so their races were tested only on running processes. Four separate mechanisms judged
a leader, each with fixed limits that a slow machine broke.

## The roofline of a block

These are the costs of one block on one follower of a small machine, from a profile of all 42 validators, in CPU-ms.

| | measured | why it cannot be much less |
| --- | --- | --- |
| pairings | 1.6 | Every validator checks every certificate that it relies on. One batch pays for one final exponentiation, and then a Miller loop for each certificate. |
| ordering | 0.7 | It signs two votes, checks two quorums, and syncs once. |
| links | 0.5 | It reads and writes about five packets. |
| signing the share | 0.3 | It hashes to the curve and multiplies once. |
| clock readings | 0.3 | It signs one, and checks three. |
| all | about 3.5 | |

Forty-two validators therefore spend 147 ms on each round of blocks. On twelve cores that is 12 ms divided by the gap: 88% of the machines
at 14 ms, 25% at 50 ms, and 14% at 85 ms. A deal takes eight blocks, and each step waits half a gap on average before its block begins.
At 85 ms that is 340 ms, and the rest of the measured 720 ms is eight blocks of 47 ms each. A p99 of 0.5 s needs a gap of about
50 ms and blocks of 20 ms. Both need a deal to cost about half of what it does, since the fixed costs are now the smaller part:
in a later profile, execution was 36% of the CPU, and certificates 21%.

## What changed

The counts are exact, and `TestTheFastPathTakesFewMessagesAndChecks` holds the new ones. We did not time each change by itself. They
landed together, and the noise of the machines that we had was larger than most of them.

| change | before | after |
| --- | --- | --- |
| Shares go to the leader, and the certificate rides with its next proposal. | 42 messages, 7 joins | 6 messages and 6 that share a packet, 1 join |
| A follower checks its own ledger's certificate with the next block's foreign ones. | 2 batches of pairings | 1 |
| The leader checks deliveries when it proposes, and only the last certificate of each stream. | 1 batch for each delivery | 1 for each block |
| The leader alone carries batches. | 3 copies | 1 |
| Clock readings ride on shares. | 6 messages every 40 ms | none on a busy ledger |
| A block carries only the three highest readings, unless clocks disagree. The ledger takes the third highest, so its time is the same. | 5 to 7 signatures to check | 3 |
| A batch that no tree waits for does not cause a block for a few gaps. | 1 block | usually none |
| Nor does it ride with other blocks meanwhile, so a later certificate often covers it. These are 500 calls between two simulated ledgers, 20 ms apart. | 1,361 certificates in 1,447 blocks | 1,141 in 1,412 |
| Distant validators send shares straight to the destination's leader. | 5 delays for a block and its crossing | 4 |

With these, [the new pacing](block-pacing.md) and the other work of the same days, the six machines carry 3,000 deals a second at a p50
of 720 ms and a p99 of 1.1 s.

## One machine

The block path is now a state machine with no timer, goroutine or I/O. We weighed two ways to keep signatures off its thread.
Typed requests and verdicts would have needed a pair of types for each of six kinds of check. A task is a pair of functions, one
that may run anywhere and one that the machine runs afterwards, and that was enough for a simulator to delay and reorder them.

Every wait is written as `if m.due(at)`, which also books the next wake-up, so there is one timer and nothing ticks. The shell has no
goroutine of its own. Whoever has an input takes the lock, and a link's reader runs the tasks that its message causes. That saves
waking a thread, and a peer that causes work is held up until the work is done.

It is not smaller. It has about 3,000 lines, where the four packages had 2,300, since it also has the fast path's fallbacks, the shortcut
for distant validators and the judging of slow leaders. What shrank is the number of mechanisms.

| before | now |
| --- | --- |
| Requests, streams, the time and rotations each had a rule for censorship. | One rule: the oldest input that is owed a block may not wait both five patiences and eight blocks. |
| There were three gaps, and a dozen fixed timeouts. | There is one gap, and one patience that follows from it. |
| Strain was gossiped between ledgers, with a throttle for each neighbour. | One limit follows the rate of decisions. The rule for floods is unchanged. |

Running whole validators in the simulator found seven faults in its first hour. The worst let two liars stop a ledger for good:
they kept the certificates of an epoch's last blocks to themselves until the leaver had retired. That was possible only because shares now
go to the leader alone. A handover is now shared only once every earlier block is certified.

## What trusting the leader costs

One carrier was rejected [before](relay.md), because a dead one cost 300 ms on every crossing. A dead leader is replaced anyway, so
that objection is gone. A lying one is not, so a follower whose offer finds that the other leader lacked a batch carries that stream
itself for a minute. A leader that withholds certificates runs up a debt and is replaced. A leader that carries everything just inside
the overdue time is not noticed, and can add a few hundred milliseconds to each crossing.

## Distant validators

A block and its crossing now take four delays, and `TestDistantValidatorsTakeFourDelaysForABlockAndItsCrossingBesideALiar` holds that.
With 40 ms between all validators, a step still took about 210 ms on a busy machine, and a deal's p50 was 1.8 s, against 2.0 s before. The
other 50 ms are the wait for the engine's next slot, the gap, and the work. A deal takes eight or nine steps, so 1.4 s needs fewer delays in
ordering. When a link suddenly becomes slow, its least round trip lags by a few seconds, and one honest leader may be replaced meanwhile.

## Overload

The old limit followed the time that a block takes to execute. The ledger's meter now bounds that time, so the limit never moved, and
overload ended in missed deadlines. The limit is now the rate of decisions times the time that a tree may take, which holds wherever the
bottleneck is. [The earlier entry](overload.md) rejected latency as a signal because a slow link looks like a queue. The links now
measure their own round trips, which tells the two apart.

| 8,000 deals a second offered to the six machines, with no retries | committed a second | refused for a deadline or as unavailable |
| --- | --- | --- |
| the least limit grows with the gap | 1,242 | 15,711 |
| it does not, and leaders resign less readily | 4,203 | none |

## Why the earlier tests missed slow leaders and slow followers

They gave the judge made-up blocks, in which a validator's own disk never took any time, and all had three parties. A validator now
knows how long after a quorum it executed each block. A follower that is late blames itself, and a leader that is late resigns, however
few parties feed it.
