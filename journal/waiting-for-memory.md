# A deal waits for memory

This follows [cheaper-deal.md](cheaper-deal.md). The aim was a third less CPU for a deal. **It was not reached.** The changes here add up to about
a seventh of a follower's whole CPU time at 4,000 deals a second, which is about a fifth of the part that grows with deals.

## The roofline, and the distance to it

The floors are those of the earlier entry, for one replica of each ledger on a quiet core. The other column is from a profile of all 42
validators, taken in the second minute of a run at 6,000 deals a second on eight cores, after these changes. A deal took 1.21 ms there, or 172 µs
for each of seven replicas. Those cores were full, and the same work takes perhaps twice as long on them as on a quiet one.

| for a deal, on one replica | floor | measured |
| --- | --- | --- |
| clients' signatures | 4.7 µs | 4.5 µs |
| SHA-256 | 3 µs | 9.5 µs, which are also counted in the rows below. The payload is also hashed whole, by the ledger and, compressed, by the engine |
| execution, with reading the store and its own allocations | 2.5 µs | 84 µs, of which 10 are spent fetching records ahead |
| decoding, without signatures | 1 µs | 13 µs, with its hashes |
| sealing and the archive | | 9 µs, with its hashes |
| checkpoints and compaction | 1 µs | 11 µs |
| the collector's marking | none | 6 µs |
| the engine and its log, the links, certificates and the API, which mostly cost by the block | 2 µs | the other 44 µs |

So a deal is about six times its floor once the machine is allowed for, and most of the distance is in execution. No function there has
over 1% of a validator's time, apart from the one that fetches memory.

| bytes for a deal, on one replica | estimated floor | measured at 1,000 deals a second |
| --- | --- | --- |
| batches | 576, compressed | 1,470 before the leader compresses its block |
| the engine's log, which is also what a follower is sent | about 800 | 1,360, with votes and certificates |
| the archive, for good | about 270 | 375, with certificates |

## How each change was measured

Each seat of every ledger ran another build, as before, on one machine of eight cores at 4,000 to 5,000 deals a second. The figure is
the CPU time of the followers without the change, over that of their twins with it. Twins of one build usually agree within 1%. In overload they do not: each
seat then took about 2.5% less than the one before it, so the builds were placed symmetrically or swapped. In the later runs seat 3 took about 4% more whatever it ran, for a cause that was not found, and is left out.

Twins must have the same rules. Two runs halted and failed their audits because one build had a newer rule of format 3, and were thrown away.

| change | CPU without it, in two runs |
| --- | --- |
| SHA-256 is hidden from the compiler's profile | about 4% more (in overload, so less exact) |
| trees are fetched ahead by prefetch instructions, and the large maps are flat | 6.2% and 4.8% |
| the payload is decoded without a copy, and results and votes are allocated together | 0.5% and 2% |
| a root allocates less: one record for its attempt, commits used again, a key built once | 3.1% and 2.8% |
| fewer samples of the heap, prefetching in checkpoints, and a cache of contracts' layouts | not timed with twins. The profile had shown 0.6%, 0.6% and 0.7% there |
| the profile is renewed | 3% and 4%. With no profile at all, 5% and 6% |
| a seed in place of the archive's salts | not timed. The archive of `cash` went from 186 to 143 bytes a deal |

### The profile made every hash allocate

A quarter of all the bytes that a validator allocated came from `sha256.Sum256` and from the buffers that are passed to it, all of which should be on
the stack. With that package in the profile, the compiler inlines `Reset` into the constructor, which then is too large to be inlined
into `Sum256`. The hash becomes an interface, and everything that it touches escapes. 84d74fa has this too.

Tests and benchmarks missed it because only a main package is compiled with the profile. It also explains the earlier finding that a build with no
profile was 2% to 3% faster, which we had put down to larger code. `make profile` now hides those frames, and a test in `cmd/calltree` counts the allocations of a hash.

### Fetching without waiting

Twelve trees used to be read together, one level of pointers at a time. A read blocks the processor until it is answered, so that still waited at each level, and
it could not begin with the map, whose slots are three pointers deep. A prefetch does not block. Each level is now fetched for a message that is
a few places ahead, while the present one is acted on. The tables of trees, holds and remembered commits have one slot for a key, so they can be fetched
too. A key that is about to be read has its places in the store's layers, cache and filter fetched at once, where they were visited in turn.

The price is 40 lines of assembly for two processors, and a hash table of our own of 100 lines, which a test compares with Go's.

### Salts

Each leaf has a salt of 16 random bytes, which no compression shrinks. They came from the block's own generator, after whatever the block had drawn. From
format 3 they have a seed of their own, so a validator's archive keeps those 32 bytes and draws the salts again when a block is read. Blocks that are copied from
another validator keep their salts. Saving the generator's state would have needed no new rule, but it would have tied the archive to Go's encoding of that state.

## Starlark

Nearly all that a script reads is a small object of strings and integers, and it went through a Go map on its way to a dict. Such an object is now read into a
sorted list. As with plain structs, that reader decides nothing: it gives up at anything unusual, and a fuzz test holds it to the strict one. A booking took 8% less with
both builds running at once on one core. In five alternating runs it takes 0.36 of its time at 84d74fa (0.29 to 0.39), so **the goal of a third is narrowly missed**.
A booking in Go takes 0.6 of one in Starlark, so most of what is left is the ledger's.

## Other workloads

`steep`, `resale`, `millions`, `reads`, `contention` and `hot-dry` all have a lower median latency and less CPU than at 84d74fa; [the figures](earlier-figures.md#other-traffic-on-eight-cores)
are in the manual. **The ones that gained least were not improved.** At 2,000 deals a second that is `hot-dry`, whose p99 stays near 360 ms however fast the machine is,
and was not looked into. In one run each at 3,000 it was `millions`, with 0.76 of the old CPU where the others had 0.44 to 0.68. Its balances do not fit the cache of keys, and in a short
run 30% of the time of `cash` goes to Pebble's point reads, half of that to loading blocks for the first time.

## What did not work

| | result |
| --- | --- |
| [fetching only what a message needs](paths/fetch-by-use.patch), on 98b1e60. A root's holds are fetched for each vote, though only the last releases them | nothing (2% more, in one run). The prefetches took 5.7% of the profile, which looked like waste, but that time seems to be the wait for memory that is needed anyway |
| [huge pages for the heap and the store's cache](paths/huge-pages.patch), collapsed after each collection, on the same commit | 0.9% less in one run, and 3% to 5% more in two runs in overload. These virtual machines pay for each page that they touch for the first time, and collapsing touches new ones |

That price of a first touch also distorts short runs. In one overloaded run it was about a tenth of the validators' time and a quarter of the driver's, and it
shows in a profile as copying and clearing memory.

## What is left

Each of these was sized from a profile, and would gain about 1% or less.

- Records of our own in place of generated messages. A tree's record alone is 17 lines of the cache, and is fetched four or five times on each ledger.
- Remembering the inner nodes of a client's batch, which every call's path hashes again.
- Hashing a payload from the digests of its batches.
- A forward and a wait that do not unwind by a panic, which would change the contract API.
- One signature for a member's reads and calls together.
