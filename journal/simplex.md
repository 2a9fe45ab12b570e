# The second engine: Simplex with a leader that stays

Its syncs, its timeout and the route of its votes have [changed since](votes-and-syncs.md).

## The problem

A deal waits for about eight blocks in a row, so what a block costs in time and CPU is paid eight times. The design study
measured a stock CometBFT at 7 to 13 ms of CPU and 9.5 syncs a block, and SmartBFT at 1.4 to 2.1 ms and 3, but scripted
leader changes made SmartBFT certify two blocks at one height. We wanted the second cost with a proof short enough to
check by reading. Simplex has one, but it changes leader in every slot, so every validator needs every input and a dead
seat costs a timeout in every seven blocks.

## Keeping the leader without touching the proof

The first three were worked through on paper, and not built.

| option | why not |
| --- | --- |
| Terms of endless slots, and one timeout vote that ends the term | A validator that times out alone can never finalize again in that term. Worse, one that has lost its disk cannot know that it did not, so no number of slots of abstaining makes it safe |
| The leader follows from the chain: the parent's author, moved on by one for each skipped slot | A slot can be both notarized and skipped. A liar can arrange that every time, and then has a claim to every slot |
| The paper's dummy blocks, one certificate for each | A proposal needs them all, back to its parent, so there is no bound on what must be stored, synced and resent |
| **Chosen:** slots as in the paper, and a separate, unsigned election | Safety never depends on who proposes. A lone timeout costs its owner one slot, and a lost disk hides votes in at most two |

There are two departures from the paper besides the leader. One skip vote covers all the slots since its signer's latest
notarization, which the proof allows, since it asks only that nobody both skips and finalizes a slot. And proposals are
not signed, since links are authenticated and nobody passes a proposal on.

## Syncs

A vote to notarize needs its block on disk, or a whole ledger's power cut could leave a notarized block that nobody has.
A vote to finalize needs the notarization on disk. We looked for a way to drop that second sync, and there is none: after
a power cut, three honest votes for one block and two for another can be neither completed nor safely skipped while two
liars stay silent. The finalization itself is written and not synced, because it can be made again.

Forty-two writers on one ext4 disk, each writing and syncing every 12 ms, in a throwaway program:

| file | 600 bytes: median, p99 | 100 KB: median, p99 |
| --- | --- | --- |
| appended to | 0.8, 2.1 ms | 4.6, 7.3 ms |
| preallocated | 0.9, 2.1 ms | 4.0, 5.5 ms |
| overwritten | 0.9, 4.5 ms | 1.1, 2.2 ms |

A sync took 0.3 to 0.5 ms of CPU in every case. Preallocation was expected to help, and hardly did. Reusing old files
would save a few milliseconds a block at the highest rates and no CPU, and it makes a torn write look like damage, so the
log only appends.

The first log replayed every file at start-up and kept every certificate in memory. That is fine for 64 MiB, but a
validator keeps as much log as it has state. It now reads back only to the checkpoint, or 256 MiB.

## The timeout

The first floor was 250 ms. With 150 ms, on a machine with five times more runnable threads than cores, six ledgers
changed leader eight times in 30 s, six of them because we killed it. It is now 180 ms, so that the nudge at half time
comes after the 50 ms that a busy leader leaves between blocks. Adding the usual execution time to it changed no test's
result, and was taken out again.

## Not built

- **Proposing before the parent is notarized.** With 40 ms links a block could leave every 60 ms instead of every 80. By
  calculation that is 10 ms of the 240 that one step of a deal takes there, and nothing on a fast network.
- **Finalizing on unchecked votes**, since links are authenticated. In a profile at 3,000 deals a second, all of the
  engine's signature checks were 2.6% of the validators' CPU, its syncs 1.9%, and its goroutine 7.2% in all.

## Is the simulator any good?

It passed seeds 1 to 100,000, with 3.4 million blocks, in 13 minutes on four cores. That was not the end of its bugs: seed
167,710 found a ledger stuck at a handover. With that fixed, seeds 150,001 to 250,000 passed, one of them only after a
check was corrected. To see what a pass is worth, 23 rules of the engine were broken one at a time, and each broken engine
was given up to 2,000 seeds.

| | |
| --- | --- |
| caught by the simulator | 16, half of them within 13 seeds. The hardest was a skip that starts after the block's parent, at seed 1,835 |
| caught only by a scripted test | 6: abstaining one slot too few, three answers taken as proof, a pledge left out of a new file, no sync at a handover, unchecked votes, and a skip taken without its notarization. Four of these tests were written because of this |
| caught by nothing | 1. The guard was unreachable, and is gone |

So the simulator is weakest where a rule matters only with a second, rare event. [Its bugs](bugs/simplex.md) were all of
progress and silence; none was a fork.

## Against the first engine

What we built on CometBFT is [much leaner](cometbft.md) than the stock node that the design study measured, so the gap is
smaller than expected. All of these ran on a machine that was busy with other work.

| | `simplex` | `comet` |
| --- | --- | --- |
| seven engines on two cores, 1 KB blocks one after another: time for a block | 6.7 ms | 12.0 ms |
| the same: CPU for each block and validator, with the harness | 0.9 ms | 1.8 ms |
| 2,000 deals a second on ten cores: CPU for a deal | 3.3 and 3.7 ms | 3.8 and 3.8 ms |
| the same: median latency | 381 ms | 348 ms |
| the same: pause when a leader is killed, six times | 344 to 493 ms | 825 to 1,013 ms |

On a machine of its own at 3,000 deals a second, p99 was 228 ms against 368, for the same CPU. At 10,400 a second the median
pause after a leader was killed was 583 ms against 936. So `simplex` is the default for its latency and its shorter pauses.
It was not shown to carry more: at that rate both were overloaded, on runs that the host disturbed unequally.

## The timeout and the log, at 314880b

The timeout is the sum of these parts. It is at most 5 s, or six syncs if those take longer.

| part | |
| --- | --- |
| 120 ms | |
| three times the gap | the gap that this validator would itself leave between blocks, without its cap |
| three times the work of a block | the CPU time of executing a recent block, which counts for at most 100 ms |
| six round trips | to the nearest four seats whose votes are not overdue, as pings measure it. Two liars can lengthen it only while an honest seat is down, and only to 300 ms |
| six syncs | the time that this validator's own disk takes, or what the slowest seat of a quorum adds if that is more. Each counts for at most 10 s |

When seats are down, a quorum may need one that is far away or has a slow disk. So each seat says how long its syncs take, and a validator adds
that to the seat's round trip. It allows for the fourth quickest of the other seats that answer it. Two liars cannot lengthen that while five
honest seats take part. They can while an honest seat seems absent, so during a long wait a validator nudges the absent seats again every 2.5 s.
One that has just started, and lacks the answers that it needs, allows only for its own disk.

The timeout does not grow while the leader is silent, so a leader that is lost with its whole site is replaced at the pace of the near quorum.
A busy, distant ledger does not wait even that long. When its leader has been silent for a gap, a round trip and 30 ms, the followers call the roll. If neither the leader nor any seat at its site answers
within a gap, two round trips and 40 ms, they wish for another leader. A leader that is alone at its site, or whose neighbour answers, has a whole timeout from its last word.
A leader that is further away than the quorum is allowed for that distance, up to a round trip of 300 ms.

The engine does not learn its timeout from how long votes take, because the leader gathers the votes and could draw that out. The timeout is
doubled at start-up and again with each change of leader, and each finalization undoes one doubling. Doubling stops at 5 s, unless leaders go
on timing out even then. In that case it goes on to 80 s.

A new leader may have to fetch the last blocks of its predecessor. So until it has a final block of its own, it is given 0.2 s more for each MB
of the last four blocks, up to 2.5 s.

The timer runs only while a block is due and the validator has nothing left to execute. A finalization restarts it, but a skipped slot does not.

A sync is an `fdatasync` that usually overwrites space which has been written before, so the file system has no metadata to
record. A new file is extended with zeros, 1 MiB at a time, and up to two pruned files are kept to be used again. A file's
name holds a random salt, and so does each of its records. Renaming the file changes the salt, after which nothing that
it held can pass for a record.
