# Votes through the leader, and one sync for each block

## The problem

On six 2-core machines, 42 validators share 12 cores, and a block's fixed cost decides how often blocks can be made.
Ordering one took 90 messages and two syncs on each of seven disks. [The first design](simplex.md) had found no way to drop
a sync, but it had looked only at dropping the second.

## What a block costs now

The counts are exact, and `TestBlockCostsOneSyncAndThirtyMessages` pins those of a follower.

| ordering one block | before | now | the least that three rounds allow |
| --- | --- | --- | --- |
| messages | 90 | 30 | 30 |
| of those, that a follower sends and receives | 12 and 13 | 2 and 3 | 2 and 3 |
| syncs on each validator | 2 | 1 | 1 |
| signatures that a follower checks | 8 | 8, or 10 if the certificates leave its own out | 8 |
| message delays until it is final | 3 | 5, or 3 between distant validators | |

In a profile at 3,000 deals a second, the engine's goroutine was 5.4% of the validators' CPU, with its writes, syncs,
sends and signatures. So little CPU is left to save here. What remains is that each delay waits for a core.

The machine that the figures below come from was shared, with two to six times more runnable threads than cores. Counts
and CPU times can be trusted there, and latencies only roughly.

**The route and the single sync** were measured together. At 1,000 deals a second on six cores, with 13 blocks a second in
both runs, they took the validators from 5.0 to 4.3 CPU-ms a deal (one run each). That is about 9 CPU-ms for each block.
By the table below, the seven syncs that went explain about 3 ms of it, which leaves 6 ms for the 60 messages.

**The log file** was measured alone. Twenty-one writers on one ext4 disk each wrote a block and a vote record and synced,
every 40 ms. Each range covers two runs.

| file | 4 KB: median | 60 KB: median | 60 KB: p99 | CPU for each |
| --- | --- | --- | --- | --- |
| appended to, as before | 1.0 to 1.1 ms | 1.3 ms | 32 to 39 ms | 0.43 to 0.55 ms |
| new, and extended with zeros | 0.7 to 0.8 ms | 0.7 to 0.9 ms | 6 to 9 ms | 0.37 to 0.47 ms |
| reused | 0.6 to 0.7 ms | 0.8 to 1.0 ms | 4 to 5 ms | 0.37 to 0.46 ms |

It shortens the wait, and saves little CPU. `fallocate` had been tried before and did not help, since the first write to
each extent still changes metadata. Reuse alone would do nothing until the first pruning, so new files get zeros.

## Which sync stays

With only the sync before the first vote, a restarted validator does not know whether it voted to finalize, so it can
neither skip safely nor wait for ever. The sync before the second vote stays, and reserves the next first vote.
[The manual](../docs/design/ordering.md#why-it-is-safe) has the argument. Four things came up that the first sketch lacked:

- A certificate of skips can start from a notarization that cannot be adopted yet. It has to wait with it, and it counts
  towards how long a restarted validator abstains.
- A torn write can keep a vote record and lose the block before it. The validator would then come back having adopted a
  block that nobody holds. Each record now says how much had been synced, and everything after a tear is left out.
- The old bytes of a reused file include payloads, which a member can shape like records. A file's number would not tell
  them apart, since it can be predicted, so each file has a random salt.
- A restarted leader put inputs in the slot that everyone had reserved and was about to skip. The first block after a
  blackout then took 489 ms in the simulator, and now takes under 60.

## When a vote goes to everyone

The plan was that everything goes to everyone at half the timeout. Taken for one block only, that lets a lying leader
cost every block half a timeout. Taken for good, it lets one late validator triple the messages of a ledger that is
already short of CPU. Instead, whoever nudges is sent everyone's votes for a second, and nobody else is.

Followers no longer hear each other, and two things had relied on that. A seat now counts as silent if it has not
answered a nudge, and a validator announces when it stops abstaining. One cost remains: if a leader is replaced for its
conduct and the next seat has died since the last nudge, that costs a timeout.

## The timeout

It used to be learned from the wait between notarization and finalization, which a leader now controls. It comes from
pings, the validator's own sync, and the application's gap. The floor fell from 180 to 120 ms, because it no longer has to
cover a fixed gap. With the least gap of 14 ms, the timeout is about 170 ms.

When a leader died in the middle of a block, the followers finished it among themselves at half time, and took that for
progress. The pause was then one and a half timeouts: 294 ms in the simulator, where the test allows 250. The timer now
counts from when the leader was last heard.

## Distant validators

Votes go to everyone from a round trip of 8 ms, so a block is final after three delays, as before. The leader also proposes
one slot early, which [the first design](simplex.md) had put aside as worth 10 ms a step. In the simulator it doubles the
rate of blocks, from one in two delays to one in each. With 40 ms links, that halves the mean wait for a slot from 40 to
20 ms, at each of a deal's eight steps. That figure is calculated.

## Two rounds: built, measured and not kept

In this shape a validator executes a block once it is notarized, and its share of the header is its second vote. It saves
12 messages, two delays, one signature and one certificate's check for each block.
[`paths/two-rounds.patch`](paths/two-rounds.patch) builds only the fast path, so its figures are the most that the shape can
gain. Every run below is the standard mix with BLS at 3,000 deals a second, and each figure is one run.

| | three rounds | two rounds |
| --- | --- | --- |
| six 2-core machines, 20 s: p50 | 732, 865, 856 ms | 681, 692 ms |
| the same: p99 | 1,115, 1,732, 1,679 ms | 1,259, 1,117 ms |
| six shared cores, 15 s: CPU-ms a deal | 1.75, 1.69, 1.67 | 1.62, 1.54, 1.58 |
| the same: p99 | 2.1, 1.9, 3.4 s | 1.2, 1.1, 2.6 s |

The first two runs of three rounds on the small machines were of slightly older code. Two rounds is faster: by about 7% in
CPU, and by up to 15% at the median. The ranges of p99 overlap, and it reaches no target that three rounds misses.

It would still need a slot in the signed header, a way to hold back every effect of a block until it is final, a slow
path for handovers, and undo. The simple undo is to load a checkpoint and replay. A lying leader can force that on two honest
validators, by showing a notarization to them alone, and if the two liars then fall silent the ledger has no quorum until
the replay ends. None of that was built or simulated. Three rounds never executes a block that is not final, and we kept
it. [A later look](three-delays.md) gave distant validators most of its gain in another way.

## How it was tested

`TestEachRuleWithstandsItsAttack` has a scripted attack on each of ten rules, and runs it again with the rule broken. The
random worlds gained a power cut at the moment when a block can be notarized, writes that tear inside a reused file,
liars that delay their pings or propose early, and links on both sides of the 8 ms. Their judge now takes a vote as known
once it is signed, since a leader's own vote travels only inside certificates.
