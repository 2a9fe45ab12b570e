# Shares between distant validators

## The problem

At 397c831 a distant validator synced three times for a block and signed it twice. Its anticipated share went only to other ledgers, so its own ledger's certificate came a delay later.
The shortcut between ledgers was lost by any delivery over 256 KiB, and by any follower that had missed a change of the destination's leader.

## One share, recorded once

The anticipated share now goes to the validator's own ledger too. If the same block becomes final, its record stands and nothing more is signed or synced.

| how a receiver copes with the share of an abandoned block | |
| --- | --- |
| It keeps a seat's shares by their digest | This needs a bound, and a replaying validator would take an abandoned share for that seat's word that it signed nothing else |
| **The share says that it is anticipated, and a later one replaces it** | Kept. Such a share counts towards a certificate, but never as dissent |

In virtual time, with all validators 80 ms apart, p50 fell from 1,046 to 1,032 ms. That includes the shortcut's changes below. "Applied" gains so little because it never waited for that certificate.
On 32 cores, at four sites and 10,000 deals a second, the second half's p50 was 527, 734 and 799 ms with it, and 640, 713 and 2,259 without. Those followed the host's stolen time, so they show nothing.
A leader's syncs for each block fell from about 2.7 to 2.0.

## The shortcut

None of these was timed alone. Each has a test that fails on the old code.

| gap | now |
| --- | --- |
| A large delivery was refused, to bound memory | Each seat may have 4 MiB waiting, for a second |
| A follower learned the destination's leader only from one announcement | It asks every 2 s while it sends shares. Announcing to more ledgers would not have covered a lost message |
| Only the leader sent the batches | So does a follower beside the destination, if its leader is outside its nearest quorum. A leader inside it is on time, since its share is needed anyway |
| One liar could flush the 16 headers with false ones, or get in first with the true header and no batches | Each seat has its own room, and every seat's delivery is tried |

## Where a hop's time goes

We had guessed that signing, joining and checking BLS were much of it. [A trace](paths/steps-of-a-hop.patch) gave these means for `cash` at four sites. The first column is the best of three runs on 32 cores
without AVX-512 IFMA, with one open slot. The second is one run on a shared machine, with several.

| ms | 10,000 a second | 3,000 a second |
| --- | --- | --- |
| from the proposal until execution begins, of which 17 are wires | 25.9 | 21.8 |
| executing | 12.5 | 2.3 |
| sealing and signing | 0.9 | 0.4 |
| syncing the digest | 1.5 | 2.1 |
| the crossing, by the layout | 8 | 8 |
| joining and checking the shares | 1.5 | 0.6 |
| waiting for the next block, and making it | 17.7 | 10.6 |

The wait and the execution both grow with the gap between blocks, and the gap grows with contention. So the thing to cut was the CPU that each block costs, wherever it is spent.

## Followers wait for the leader's certificate

Every distant follower joined its own ledger's shares, which was 7% of all CPU at 1,000 deals a second. Now one for which no client waits takes the leader's certificate, in the batch of the next proposal.
Its shares ride with the next vote. Sending shares only to the leader would save a little more, but a follower could then not get by a leader that withholds certificates.

| four sites, 3,000 a second, two alternating runs on a shared machine | before | after |
| --- | --- | --- |
| CPU-ms on all 42 validators for one block of each ledger | 384, 350 | 322, 316 |
| of which checks of certificates | 60, 59 | 45, 45 |
| p50 of the second half, in ms | 440, 368 | 355, 344 |

Near validators are not affected.

## Compressing batches

Snappy takes `cash`'s batches to 47% of their size, and `title`'s to 50%, for about 0.1 ms a delivery at 3,000 deals a second. By calculation a near leader then sends 2,060 bytes for a deal, where it sent 2,340.
Its effect on latency was not timed. Only [coded pieces](paths/coded-pieces.patch) would reach 1,200, and those add a delay and half as many bytes again in all.

A distant leader still sends each batch twice, by the shortcut and with its certificate. Sending only the certificate would need a further route for a shortcut that has failed, and was not built.

## What is left

These are medians and ranges of three short runs on 32 cores, at d5f83a2 or, for the last two rows, at fd96ad1 with the trace. Every audit passed.

| | e5075f8 | now |
| --- | --- | --- |
| all validators 80 ms apart, 3,000 a second for 20 s: p50 in ms | | 1,072 (1,071 to 1,105) |
| the same: p99, and that of the second half | | 1,753 (1,587 to 1,816), and 1,227 (1,164 to 1,252) |
| six cores, 3,000 a second for 14 s: p99 | 956 (842 to 2,732) | 1,385 (1,133 to 1,390) |
| the same with the data in memory | 756 (751 to 890) | 1,176 (661 to 1,185) |
| 18,000 a second for 8 s, with raised limits: CPU-ms a deal | 1.15 (1.12 to 1.43) | 1.43 (1.34 to 1.52) |

At 80 ms a hop is about 153 ms: 120 of wires, 11 of waiting for a block, and 22 of work, syncs and waits for cores. A p50 of 0.95 s allows 136, so it needs [previews](previews.md) or less crowded cores.
We had blamed the digest's sync for the six cores, but the ratio is the same in memory. The cause is not known.
