# The peak on 42 machines

## The problem

Forty-two machines of four cores carried 21,000 deals a second and were overloaded at 28,000. The aim was 45,000 at a p99 of 1 s.
**It was not reached.** [The page of earlier figures](earlier-figures.md#separate-machines) has what was. Three causes were suspected, and had not been
told apart: the leader's uplink, the window of three uncertified blocks, and the one executing thread.

Every figure here is from AMD EPYC virtual machines whose traffic goes through tunnels on their own cores. Each validator had a machine,
and three more of eight cores sent the load. The runs on this page lasted about 20 s from a cold start, with raised limits and a million
cargoes. Each was made once, with switches in one binary, and they were not audited. Machines differ by a third, so trust only large differences.
Percentiles are those of one driver's commits.

## What limited it

| suspect | finding |
| --- | --- |
| the leader's uplink | No. It sent 81 MB a second without trouble. That costs about half a core in the kernel and the tunnel |
| the size of the window, and the room for a block | No. Six blocks and no limit on the room changed nothing that we could see |
| **how the window was used** | Yes. Blocks went in convoys, and left the executing threads idle |
| other work on the executing thread | Yes, a tenth to a fifth of it |
| the executing thread itself | Yes, from about 35,000. `cash` takes 20 to 24 µs a deal, which would fill it at 42,000 to 50,000 with nothing else to do |

The leader is always the first to fill. Its thread was 77 to 93% busy where its followers' were 60 to 70%, on the same blocks. It has
the clients and the links to serve as well, so its thread waits for a core and has colder caches. Five of seven hide a slow follower, but
nothing hides the leader, since it must execute a block before it carries its batches or answers its clients.

## Convoys

In overload the leader's thread was only about 85% busy, and averages did not say why. An execution trace of two seconds did: the thread waited
for a block 20 times, for 19 ms each, while the backlog was growing. A large block took everything that was waiting. The next two followed at the gap
of 8 ms, nearly empty, and filled the window. All three were certified within moments of each other, and only then could the next large one be
ordered. So a window of three worked like a window of one, and a wider one only adds more empty blocks.

Now the pause after a block is three quarters of the time that it will take to execute, estimated from its bytes, and at most 70 ms. The next block is then
ordered while it runs, and is about as large. This is TCP's pacing. A small block takes less than any gap, so small machines and light loads are not affected.

| at 33,000 deals a second | p50 | p99 | the thread of `cash`'s leader |
| --- | --- | --- | --- |
| without the pause | 1,685 ms, and rising | 5,682 ms | 81% busy |
| with it, in four runs that differed in other switches | 397 to 457 ms | 663 to 816 ms | 85 to 92% |

The block path's tests had missed it because their blocks all took the same time to execute, whatever they held. They can now take time for each byte.

## Smaller changes

| change | why |
| --- | --- |
| The first limit on calls follows the ledger's limit on `trees` | A cold ledger took 1,750 calls at a time until it had learned its rate. At 24,000 a second, p99 was 2.5 s in the first three seconds, and the backlog never cleared. Nothing can be measured before the load comes, but an operator who makes room for more trees has said what to expect |
| The engine's timeout allows for the CPU time of a recent block | It was about 155 ms, while a block after a stall took 100 ms to execute. `title` lost honest leaders to it, and each change made the backlog worse. The allowance is bounded, since a leader chooses what its blocks hold |
| Twelve payloads are kept decoded, not eight | A validator may vote twelve blocks ahead. Past eight it dropped the one that it needed next, and decoded every block again on its executing thread, which took 2 to 4% of that thread |
| Only one driver samples holds, and not from the leader | Each sample walks every tree in flight while no block can run. Three drivers' samples took about 5% of a core on the validators that were asked |

These four were made together, beside changes that made a deal cheaper, and were not timed one by one.

## Two leaders at once

At 27,000 deals a second we killed each ledger's leader and the seat after it. Everyone saw both links break, and still elected the second, which then cost a timeout
of 400 ms. Only the block path was told of a broken link, and only the leader's mattered to it. The engine passed over a seat only if that had left a nudge unanswered,
and followers do not otherwise hear each other. Now the engine is told too, and counts a seat as absent from then until it speaks. The engine's test of this case had killed
the two silently, as a power cut does, and rightly allowed a timeout for that.

## Fewer bytes from the leader

[This patch](paths/coded-pieces.patch) sends a large proposal as six Reed-Solomon pieces. Each follower passes its own on, and any four give the payload
back, so two followers may be dead or lying. It works, and has its tests, which include the engine's simulator with every payload in pieces.

| deals a second | the leader of `cash` sends, whole | in pieces | p99, whole | in pieces |
| --- | --- | --- | --- | --- |
| 30,000, before the pause | 60 MB a second | 27 | 3.8 s | 4.4 s |
| 35,000, before the pause | 59 | 30 | 10.8 s | 11.7 s |
| 33,000 | 69 | 33 | 663 and 792 ms | 816 and 684 ms |
| 37,000 | 76 | 32 | 1.6 s | 5.1 s |

It halves the leader's bytes, the rest being batches and answers. But it saves only about a tenth of a core, by the machine's
idle time. All validators together send half as much again. So it was left out. It would be the thing to use
where uplinks are the limit: 33,000 deals a second need 550 Mbit/s from a leader without it, and 260 with it.

Zstandard at its fastest level made payloads of `cash` 2.6 times smaller, against Snappy's 2.1. That was not worth a slower codec either.

## Parallel execution

Most calls of a block share the random generator, the meter, the streams and the hot balances, and their order decides the result. So transactions
cannot simply be run side by side and checked afterwards, as in Block-STM: all of them would conflict. What can be spread is the contracts' own part, with its JSON.

[This patch](paths/speculative-runs.patch) runs each call of a block ahead, on several threads, against a guess of the state. A run leaves a transcript of
its operations and of the answers that it assumed. The executing thread performs those operations in the block's order, and compares each answer. At the first that
differs it runs the method itself. So no rule changes, and the result depends neither on timing nor on the number of threads. A transcript also names its keys, which are fetched
into the processor's cache two calls ahead. Only a segment's first run can be made ahead, and those are 54% of all runs on `cash` and on `title`.

`internal/scenario/replay`, in the patch, replays 320,000 deals through one ledger with the real store, decoding ahead and sealing and writing behind. Runs with and without
two speculating threads went side by side on one machine of eight cores, and all gave the same state digest. These are medians, in µs a deal.

| | cores | runs | the executing thread, without | with | all CPU, without | with |
| --- | --- | --- | --- | --- | --- | --- |
| `cash` | 4 | 4 | 21.0 | 22.0 | 29.7 | 34.8 |
| `title` | 4 | 4 | 16.7 | 15.7 | 27.1 | 30.8 |
| `cash` | 2 | 3 | 23.2 | 21.9 | 31.9 | 32.5 |
| `title` | 2 | 3 | 16.0 | 15.6 | 24.0 | 26.8 |

The ranges overlap in the first pair of columns. So it gains at most 6% of the thread, and costs 2 to 17% more CPU, which neither a leader nor a small machine has. In a profile
of `cash`, running methods fell from 37% of the thread to 31%, and fetching transcripts from another core's cache took that back. It was left out. No guess was wrong on those two ledgers.
On `fx`, whose rates keep changing, 73% were, and its digest was still the same.

The rest of the thread is holds, trees and messages, and most of it waits for memory. To spread that, a ledger would have to be split by tree, with a generator, a meter and
a batch for each part, and with holds granted in a serial phase between parallel ones. Holds and the store are about 30% of `cash`'s thread, so three free cores could give at most
1.9 times. That changes the rules and rewrites the core, and the leader has one free core, not three. It was not built.

## Whole minutes, on a third set of machines

The audited runs were made on 11a529d, on machines where `cash` took 26 to 30 µs a deal instead of 22. There 25,000 a second held easily, and so did 22,500 with twelve
validators killed: `cash` had its new leader 5 ms after the link broke. But 33,000 held for only 24 s and 30,000, some minutes later, for 15 s. Neither recovered. So the short runs above
overstate what holds for a minute, by how much we do not know. The scenario's own checker found no violation in either audited run.

The ledger had not become slower in between: replayed side by side four times, `cash` took 23.3 µs a deal on 825397f and 23.2 on 11a529d. The two builds' block paths were
not compared on one set of machines.

Overload feeds itself. More trees in flight make every one colder and every checkpoint longer, and clients send overdue calls again through other validators. At 30,000 the
ledgers were deciding about 22,000 a second, which is less than the 25,000 that they could carry. Our raised floor on the limit on calls probably makes that worse, since with `trees = 400000` each root admits
17,500 calls however slow it has become. The floor should lapse once a ledger has measured its own rate under load. It [now does](bugs/raised-floor-feeds-overload.md).

## What did not work

| | result |
| --- | --- |
| huge pages for the whole process | No gain in four replays of each: `cash` 22.5 µs against 21.0, and `title` 17.5 against 16.7 |
| `GOGC=600` | Worse. The heap grew to 2 GB, and a first touch of memory is dear on these machines |
| 384 MiB of garbage between collections instead of 192, with a gap of 16 ms | p99 1.6 s against 7.4 s at 37,000, and no clear gain at 33,000. Neither held the peak, and every busy validator would take 200 MB more |
| the highest priority for the leader's executing thread, with four or seven threads for Go | It still waited for a tenth of its time |
| checkpoints after 32 or 64 MiB of writes instead of 16 | Saving what is in flight stops every validator for 40 to 70 ms about twice in three seconds. Fewer such stops made no clear difference |

## Wrong guesses

- **That blocks took longer to order than to execute.** The phase that is called ordering ends when execution begins, so it includes the wait behind the blocks before. It was
  long because the thread was behind. With the pause, a block of 330 KB took 14 ms on a `title` that kept up.
- **That a fuller thread meant that nothing was left but a cheaper deal.** 85% looked full. The missing 15% was the difference between under 30,000 and 33,000.
- **That half of the thread could be spread**, as [the first pipeline](pipeline.md#is-one-thread-still-the-limit) guessed. Without changing the rules it is about a sixteenth.
