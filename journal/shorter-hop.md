# Less work on each hop

## The problem

Over four sites, the slowest machine that a quorum needs sets every hop. So what counts is the time from a proposal's arrival to its header, and a leader's bytes.
This follows [waiting-for-memory.md](waiting-for-memory.md). **The aims were e5075f8's CPU for a deal and 1,200 bytes from a leader, and neither was reached.**

In a profile of all 42 validators of `four-sites` at 10,000 deals a second, executing took 47% of the CPU, and decoding and checking a block 14%. Sealing took 2%. No line of the ledger's
own had 2% of the executing thread. About a fifth of that thread waits for the memory of trees and of the store's keys.

## What ports, timers, delegates and the change log cost

Every machine was crowded, and two runs of one binary differed by 15%. So the builds replayed the same load at once on one core, and we compared their CPU time. The load was 15 s of the standard mix at 10,000 a second.

| µs of CPU for a deal, in three runs | cc7c8982 | 6d1e0d83 | more |
| --- | --- | --- | --- |
| `cash` | 34.4, 36.8, 37.9 | 36.8, 38.5, 38.5 | 4% |
| `title` | 26.0, 25.0, 28.7 | 26.4, 26.8, 29.6 | 4% |
| `customs` | 13.1, 12.7, 13.3 | 13.9, 13.5, 14.3 | 7% |
| `fx` | 15.0, 16.1, 15.1 | 15.2, 16.7, 15.6 | 3% |

They were not timed apart. Only the change log shows in a profile, since every deal writes, hashes and archives its entry.

## What was kept

Live figures come from a build that drew lots for each block on each validator, so that twins were compared on the same blocks. There were six runs of ten seconds at 10,000 a second, three of them over four sites.
Their host kept the machine's 32 cores waiting, so blocks were about twice their usual size or more, and the runs say nothing of a deal's latency.

| change | its own gain |
| --- | --- |
| a large payload's hash, deliveries, certificates and calls are decoded and checked side by side | That stage took 18% to 30% less time on `cash`, 21% to 30% on `title` and 11% to 21% on `fx`, or 1 to 4 ms a block. The small ledgers gained little, since one pairing is most of it. Its cost in CPU was not measured |
| a block's messages are fetched into the cache ahead of their turns | In replays as above, the executing thread took 2% less on `cash` and `customs`, 3% on `fx` and 5% on `title`. Live, the median run gave 5% on `title` and 1% on `cash`, and single runs went either way |
| a page of memos is read once for all of its retries | In an overload on separate machines, reading pages was 12% of the executing thread of `title`, and 6% on `cash`. In one run at 30,000 a second, 84% to 94% of such reads now found their page in memory. It takes up to 8 MiB, and does nothing without retries |
| leaders compress with `s2.EncodeSnappy` (`rule.TighterBlocks`) | Blocks were 13% to 25% smaller on `title`, 5% to 10% on `cash` and `fx`, and 2% to 4% elsewhere. The larger the block, the more it gains |

## Codecs for blocks

These are 14 real payloads of `cash` and 16 of `title`, of about 600 KB each. Times are the best of seven.

| | `cash` | `title` | ms to compress and expand |
| --- | --- | --- | --- |
| Snappy | 43.5% | 51.9% | 0.85 |
| the same encoding, by `s2.EncodeSnappy` | 40.8% | 38.3% | 0.77 |
| by `s2.EncodeSnappyBetter` | 38.7% | 36.3% | 1.6 |
| Zstandard, fastest | 34.5% | 33.3% | 3.0 |
| with 20 KB of another block as its dictionary | 34.4% | 33.1% | 3.4 |
| Zstandard, default | 34.1% | 32.1% | 7.0 |

We had expected only Zstandard to gain. It would add 2 ms to every hop, and by calculation a leader would still send about 1,500 bytes a deal. The new encoder gained under 2% on batches, and 1% to 4% on the archive, so those keep the old one.

## What did not work

| | result |
| --- | --- |
| hashing serials by two multiplications, together with wiping records in place | about 1% of the executing thread |
| fetching the tables of Ed25519 keys ahead | A cold signature took 6.6 to 9.5 µs against 8.3 to 8.9, which is at most 0.5% of all CPU |

## What is left

- Waiting for the store's keys is about 9% of the executing thread. They are known only once a method asks for them.
- Sealing a block's leaves side by side would save under 1 ms on `cash`.
- In an overload, finding a memo's address still reads Pebble, for 6% of the thread of `title`.
