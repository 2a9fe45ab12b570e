# A cheaper deal

## The problem

On six 2-core machines a deal cost 1.7 ms of CPU over all replicas at 93253d6, beside the fixed cost of blocks, and a slow set of
machines needed a third less. In the same release statements and events were added, which took a deal's leaves from 324 to 805 bytes.

## The roofline

A deal of the standard mix is 4.6 segments, 3.6 calls, 2.4 results, 3.1 votes and 3.1 commits, which is 1,470 bytes of batches. At 3,000
deals a second and ten blocks a second, each of 40 keys signs about once for each block of each root, which is 0.43 signatures a deal.
The floors below are calculated for one replica of each ledger, on a core that takes 11 µs for a signature in a batch and 0.63 ns to
hash a byte. The small machines are two to three times slower than that.

| for a deal | floor | 93253d6 on the small machines, as a share of all CPU |
| --- | --- | --- |
| clients' signatures | 4.7 µs | 5.6% |
| hashes: a batch at each end, the call, the leaves and the writes | 3 µs | 2.4% |
| contracts' own logic | 1 µs | 1.4% with their JSON |
| memory: about 30 lines that must be cold, eight at a time | 0.5 µs | |
| the rest of execution | | 24% |
| reading the store | 1 µs | 5% |
| decoding, without signatures and hashes | 1 µs | 5% |
| checkpoints and compaction | 1 µs | 7.6% |
| the collector | none | 4% |
| logging and sending 2 kB | 2 µs | 7% |

So the floor is about 14 µs a replica, or 0.1 ms a deal, which would be 0.25 ms on the small machines. We are several times above it,
and the distance is nearly all bookkeeping in which no function takes 2% of the time.

## How each change was measured

Two runs of one binary differ by more than any of these changes. But a ledger's seven validators execute the same blocks, so each seat
was given another build, with one change taken out. Four consortiums ran side by side on seven cores each, at 3,000 deals a second
with the seats drawn at random. Each validator's CPU time over 33 s was compared with its ledger's mean, leaving out the busiest, which
leads. The figures are shares of a follower's whole CPU time, the fixed cost of blocks included. They are the median and the range of three runs.

| change | CPU without it |
| --- | --- |
| a busy ledger makes a checkpoint every 12 s, not every 4 s | 2.9% more (2.6 to 3.8) |
| a filter knows that a contract's key is new | 2.5% (2.5 to 2.9) |
| a batch's calls are decoded one at a time, into the same memory | 2.4% (1.7 to 2.8) |
| the trees of twelve messages are read into the cache together | 2.2% (1.8 to 3.0) |
| free records, and the trees that vote, are read into the cache in groups | 0.3% (0.1 to 0.5) |
| the room for a block's writes and leaves is used again | 0.4% (0.1 to 0.7) |
| the compiler's profile is renewed, from all six ledgers | 1.0% (0.8 to 1.3) |
| decoders that borrow, which 93253d6 had already | 1.9% (1.6 to 2.2) |

Runs of 42 s understate the first two, since Pebble has hardly begun to compact. In profiles from the small machines, saving, writing and
compacting fell from 7.6% of all CPU to 3.0%, and reads from Pebble from 4.0% to 1.4%.

- **Checkpoints.** Each saves everything in flight and writes the popular keys again, whatever its interval. At 12 s most are also large
  enough to be written straight into tables. The price is that a restart replays up to 14 s of blocks instead of 6. A ledger that has written
  less than 128 KiB keeps the short beat.
- **The filter** was turned down before, as worth 1% and only to young ledgers. It was worth more, because each negative answer also
  went into the cache of keys. It is still built only for a state that is read at the start, and it fills up past some six million keys. That
  reading now covers 128 MiB instead of 32, which was not measured by itself.
- **Calls** were decoded ahead on another thread, and were cold again when they ran. Decoding them late moves about 3% of the executing
  thread's work onto it, which is a loss on large machines that was not measured.
- **Reading ahead.** A commit follows a map, a tree, its holds, their entries and their keys, and each step waited for memory in turn.
  Reading one level for twelve trees lets those waits overlap. Results went from 2.05% of a follower's time to 0.84%, votes from 3.54% to 2.31% and
  decisions from 3.91% to 2.84%, for 1.73% spent on reading.
- **Borrowing** is at the 2% that a special mechanism must gain, and is 3% of what grows with deals, so it stays. It is no longer generated for
  the API or the saved state, which removed 13,000 lines.

## The sum

**The third was not reached.** These changes take about a tenth off a follower's CPU time, and statements and events put about as much back.

93253d6 and 9b14c4a ran side by side on one machine, at 3,000 deals a second on six cores each, two of each in each of three runs. That is
overload, so both used nearly all that they were given, and the difference shows in the waits. At 20,000 a second they ran in turn on 32 cores, with raised limits.

| | 93253d6 | 9b14c4a |
| --- | --- | --- |
| six cores: cores used | 4.60 to 5.03 | 4.69 to 5.15 |
| six cores: p50 in each run, in seconds | 9.0 and 10.1; 2.8 and 3.5; 1.9 and 2.0 | 7.8 and 8.0; 2.0 and 2.4; 1.4 and 1.4 |
| 32 cores: committed a second | 16,690 (15,647 to 18,919) | 17,188 (16,830 to 17,471) |
| 32 cores: CPU for a deal, in ms | 1.42 (1.33 to 1.61) | 1.42 (1.39 to 1.45) |
| 32 cores: how busy the executing thread of `cash` is | 44% to 48% | 58% to 60% |

In those last runs the collector took a fifth of the CPU time of `cash` and `title`, on both commits. Their heaps hold the deals in flight, and were
collected after every 64 MiB. A heap may now grow by twice its size, up to 192 MiB. In one profile of twins under a backlog, at
7,000 deals a second on eight cores, marking fell from 8.2% of a follower's time to 3.5%. The price is up to 128 MiB more in a busy validator. A heap
of under 32 MiB, as at 3,000 a second without a backlog, is collected as before. This came after the runs in the table.


## What did not work

| | result |
| --- | --- |
| huge pages for the heap, by advising a large object that was never written | 2% to 4% less in execution in profiles of twins, and nothing in all. The object was sometimes zeroed, which doubled that validator's memory |
| huge pages for the program's code, with `MADV_COLLAPSE` | nothing |
| optimising by a profile at all, on crowded cores | a build with `-pgo=off` took 2.0% less (1.6 to 2.5) than one with a fresh profile, and 3.0% less than one with the old profile. The likely cause is that inlining makes the code larger, and it is cold at each block. The profile stays, since it gained 5% at the highest rate in [one run](speed.md), and that was not repeated |
| turning off asynchronous preemption, which Go's profiles show as 2% to 5% | nothing. A thread that has waited for a core gets both signals at once, so the samples belong elsewhere |

## Wrong guesses

- **That a live deal is three times as dear as the benchmark's because its caches are cold.** Signature checks, which touch next to no memory,
  were 2.3 times slower too, and the benchmark on the same busy machine took as long as a live deal. Most of the factor is the machine.
- **That the log's writes cost 4%.** Go's profiler said so, and the kernel's own said 1.3%.
- **That there was a design to find that drops whole messages.** Every participant of the standard mix writes, so each needs its vote and
  its decision. A result and a vote for one root already share a batch.

## What is left

These were sized from profiles and not built. Each would gain under 2% of all CPU, and most would add a rule.

| | about |
| --- | --- |
| records of our own in place of the generated messages inside a tree, which takes 1,056 bytes | 1.7% |
| one record for each member, in place of five maps | 1% |
| signing a member's reads in one batch with its calls | 1% |
| borrowing batches from the engine's payload, which a contract could then write on | 0.9% |
| a forward that returns instead of unwinding, which changes the contract API | 0.5% |

Statements and events cost roughly 7% of all CPU, summed from their functions in profiles: a deal now has about nine leaves instead of two, and each
is encoded, hashed twice, compressed and archived.
