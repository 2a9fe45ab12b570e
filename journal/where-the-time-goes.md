# Where the time goes

## The questions for separate machines

1. On the seven machines of the target, where does a deal's time go at 10,000 a second, and how far is that from the wires? On one machine the validators, the proxy and the driver share 32 cores, so waiting for a core there says nothing of the real layout.
2. Can those machines carry the load in packets of 1,500 bytes?
3. What happens when a site is lost while two other machines are stopped half the time, and when the load jumps to 20,000? A stopped process on one machine gives its CPU to the others.
4. Why are deals refused in those two cases, and does cheaper execution end that? One machine cannot carry 20,000 a second at all, so there every rule refuses some.

The least that will do is seven machines of eight cores, and one for the clients.

## How it is measured

The standard mix ran at 10,000 deals a second for 60 s, set up by `tools/consortium.sh`, with packets of 1,500 bytes. The machines are AMD EPYC virtual machines, whose hosts take a share of their time that changes from minute to minute.

- A deal's phases come from the benchmark's history. "Typical" is the mean of the tenth of deals round the median.
- From second 15 to 40 we took the differences of each machine's `/proc/stat`, `/proc/diskstats` and `/proc/net/dev`, of each thread's `schedstat`, and of each validator's metrics. CPU profiles of all 42 followed, for 10 s.
- **The limit** is the wires: a deal is seven blocks in a row, and a block is three delays of about 8 ms between European sites. That is 161 ms. The CPU's limit is 14 µs a deal on one replica of each ledger and 0.6 ms a block, which at 36 blocks a second is 0.27 of a machine's eight cores.

## Before any change: 356aa418

**A deal took 676 ms, which is 4.2 times the limit.** 90% took under 946 ms and 99% under 1,070, and the last took 1,297. So the long tail is 351 ms. None was refused.

| ms, after the first 10 s | until sent | until it starts | until it is decided | until its client knows | until it is applied | in all |
| --- | --- | --- | --- | --- | --- | --- |
| typical | 1 | 3 | 452 | 141 | 115 | 712 |
| the slowest 1% | 1 | 3 | 748 | 189 | 184 | 1,124 |

| a block of `cash`, in mean ms | on its leader | half of the seats | the last seat | the wires |
| --- | --- | --- | --- | --- |
| waiting for a block, and checking | 14 | | | 0 |
| ordering | 46 | | | 17 |
| executing | 11 | 11 | 19 | 0 |
| certifying | 30 | 48 | 58 | 8 |

With seven seats, the last is also the 90th percentile.

| % of a machine's time | computing | in the kernel, mostly sending | idle with a disk busy | taken by its host | idle | threads waiting for a core |
| --- | --- | --- | --- | --- | --- | --- |
| the median machine | 33 | 19 | 3 | 5 | 34 | 5.6 |
| the worst in Europe | 33 | 19 | 3 | 23 | 21 | 9.5 |

Validators used 3.4 cores a machine, and the tunnels 0.5. Of the validators' CPU, executing was 33%, the links between validators 16% (with the steps that they set off), BLS 13%, decoding with clients' signatures 11%, the store and archive 11%, and the scheduler 5%. These overlap a little. The busiest machine sent 46 MB a second, since it led both `cash` and `title`.

**Why the last were last.** None of the slowest 1% had been retried, and they were of all kinds. Three in four were due in the same three seconds, so they met a slow spell. Every quorum in Europe needs all five machines there, so each step waits for the one whose host is busiest. Machines are a third idle on average, and yet threads wait, because six ledgers' blocks come in bursts.

**So the machines mostly waited, for one another and for a core.** That pointed to fewer wake-ups and messages in a block, and to leaders that are spread out and avoid a slow machine.

### With London lost and two machines sick

One machine in Frankfurt and one in Virginia were stopped for 10 ms in every 20, from second 10 to 45, while London was cut off. A third of all deals were refused, and p50 was 6.7 s, of which 3.4 s passed before a deal started. `cash` was led from the sick machine, where ordering took 549 ms and executing 126, against 29 on its neighbour. That machine had 18 threads waiting for a core, and the healthy ones were half idle or more.

## After quiet blocks, detours and allowances: cde37b4d

These are of one set of machines, in alternating runs with one client, and all with one seed. Every audit passed.

| ms, in the order of the runs | p50 | p99 | p99 of the first 10 s |
| --- | --- | --- | --- |
| cde37b4d | 459, 444, 466 | 1,334, 796, 985 | 1,311, 779, 596 |
| f2e4e660 | 578, 518, 825 | 1,724, 897, 1,165 | 1,913, 1,049, not noted |

**A deal takes 459 ms, which is 2.9 times the limit,** and 0.79 of f2e4e660's time. p99 is 0.85 of its. The aims of twice the limit, and of a p99 of 0.7 s, are missed. The tables below are of the run with the median p99. There 90% took under 694 ms and the last 1,268, so the long tail is 574 ms.

| ms, after the first 10 s | until it starts | until it is decided | until its client knows | until it is applied | in all |
| --- | --- | --- | --- | --- | --- |
| typical | 0 | 298 | 112 | 74 | 484 |
| the slowest 1% | 5 | 692 | 244 | 132 | 1,074 |

| a block of `cash`, in mean ms | on its leader | half of the seats | the last seat | the wires |
| --- | --- | --- | --- | --- |
| waiting for a block, and checking | 11 | | | 0 |
| ordering | 41 | | | 17 |
| executing | 6 | 7 | 12 | 0 |
| certifying | 12 | 18 | 21 | 8 |

Followers now learn of a certificate by another route, so the last row does not compare with the earlier one.

| % of a machine's time | computing | in the kernel, mostly sending | idle with a disk busy | taken by its host | idle | threads waiting for a core |
| --- | --- | --- | --- | --- | --- | --- |
| the median machine | 30 | 14 | 2 | 2 | 54 | 0.8 |
| the worst in Europe | 40 | 21 | 2 | 16 | 21 | 8.8 |

**Why the last were last: one slower machine.** The worst machine led two ledgers, lost 16% of its time, and took twice as long as its neighbours to execute the same block. The other four in Europe were half idle, and waited for it. Seven in eight of the slowest 1% were due in two seconds, and none was retried. In a quiet spell of the first run, a second's p99 was 0.36 to 0.5 s.

### The two hard cases

One run each, with 40 clients.

| at 10,000 a second, with London lost and two machines sick for 35 s | refused | within 5 s | committed a second | under 1 s again |
| --- | --- | --- | --- | --- |
| 356aa418, on other machines | 32% | 38% | 6,300 | not in 15 s |
| an early state of this work, with the old shedding, on hosts that took up to 42% | 40% | 37% | 5,300 | not in 15 s |
| with allowances, and no compiler's profile, on a third set | 17% | 63% | 7,900 | not in 15 s |
| the same, with [a cap on the gap](paths/gap-for-large-blocks.patch), while the leader's host took 32% | 16% | 55% | 8,050 | not in 15 s |
| **cde37b4d** | 8.7% | 81% | 9,040 | after 9 s |
| cde37b4d, with `threads = 4` for `cash` and `title` | 7.8% | 78% | 9,140 | after 13 s |

Only the last two rows share their machines. In `jump`, from 5,000 to 20,000 a second for 10 s, cde37b4d refused 11,947 deals, all at `title`. 81% of the jump's deals were applied within 5 s, the other members' p99 was 1.42 s, and p99 was under 1 s again after 2.3 s.

## After the fixes to tariffs and to the floor of allowances: 29f7ad82

A new set of machines, with fresh seeds and the traffic of `calm`. Every audit passed, unless the table says otherwise.

| all is well, one client | p50, ms | p99, ms | p99 of the first 10 s | the most that a host took in Europe |
| --- | --- | --- | --- | --- |
| three runs, in order | 466, 340, 333 | 1,587, 589, 594 | 869, 492, 542 | 32%, 7%, 4% |

**A deal takes 340 ms, which is 2.1 times the limit.** No older commit ran this case on these machines, and they were quieter than the last, so we cannot say
how much of the gain is the code's. We believe that most is not. The tables below are of the third run. There 90% took under 470 ms and the last 768, so the
long tail is 298 ms.

| ms, after the first 10 s | until it starts | until it is decided | until its client knows | until it is applied | in all |
| --- | --- | --- | --- | --- | --- |
| typical | 3 | 206 | 77 | 49 | 334 |
| the slowest 1% | 42 | 410 | 108 | 86 | 645 |

| a block of `cash`, in mean ms | on its leader | half of the seats | the last seat | the wires |
| --- | --- | --- | --- | --- |
| waiting for a block, and checking | 8 | | | 0 |
| ordering | 33 | | | 17 |
| executing | 5 | 5 | 6 | 0 |
| certifying | 5 | 14 | 14 | 8 |

| % of a machine's time | computing | in the kernel, mostly sending | idle with a disk busy | taken by its host | idle | threads waiting for a core |
| --- | --- | --- | --- | --- | --- | --- |
| the median machine | 34 | 16 | 2 | 2 | 45 | 1.7 |
| the busiest in Europe | 37 | 20 | 2 | 2 | 39 | 2.6 |

**Why the last were last.** None of the slowest 1% was retried, and half were due in three seconds. We did not find what slowed those. In the first run, nearly all
were due in two seconds in which the leader of `cash` was on the machine that lost 32%, and the lead then moved. A machine in Virginia that lost 53% in the
second run cost nothing.

### The two hard cases, with 40 clients

The commits took turns, the older first. In brackets is what its host took from the sick machine in Virginia, or in `jump` from the worst in Europe.

| | 49ce0d20 | 29f7ad82 | 5b379d71, with no older run between |
| --- | --- | --- | --- |
| London lost and two machines sick: refused, of 603,000 | 0 (1%), 143,949 (1%), 128,057 (17%) | 41,733 (6%), 15,371 (4%), about 318,000 (41%) | 257,954 (34%), about 173,000 (21%), 150,494 (21%) |
| of those, for a conflict | 0, 31,326, 16,180 | not known, 0, not known | 27,438, not known, 17,656 |
| `jump`: refused | 0 (6%), 0 (8%), 10,597 (38%) | 0 (4%), 0 (4%), 13,926 (19%) | |
| p99 of its deals, ms | 3,850, 3,472, - | 3,382, 2,713, - | |
| the other members' p99, ms | 1,055, 1,024, 2,462 | 983, 936, 3,854 | |
| p99 under 1 s again after, s | 1.8, 1.5, 7.3 | 1.8, 1.5, 36.3 | |

Two runs of 29f7ad82 never ended, because of [a bug in the client](bugs/parked-call-is-never-reported-applied.md), and our time limit cut off the audit of one run of
5b379d71. **These runs do not show that the sick case has become better or worse,** since the hosts decide more than the code does. The only run that refused nothing was of the older commit, and
[one machine](figures-of-0.7.0.md) had a pair that also favoured it. A first try of 49ce0d20, on hosts that took up to 56%, refused 104,332 deals in `jump` and 337,025 in the sick case.

## What stands in the way

1. **With a site lost, the sick seat's one executing thread.** At cde37b4d a block of `cash` took it 35 ms where its neighbour took 11, so it was busy 84% of the time, and certificates waited 157 ms for its share. No machine was over 55% busy. We guessed that more threads would cure it, since a seat that is often stopped never gets them. They did not: that machine already used 2.8 of the four cores that it had left. What remains is to let a seat sign without executing, or to make a deal much cheaper.
2. **A collapse once that seat loses a little more.** If its host takes a further fifth, the ledgers apply under half of the load while the other machines are 60% idle. [Conflicts over tariffs](a-slow-seat.md) then come back, although their first cause is fixed. [The shedding](allowances.md#still-weak) is a suspect.
3. **When all is well, the slowest of five machines.** Ordering takes 33 ms for 17 of wires. Six near seats would let a quorum pass over one machine, and were not measured here.
4. **A deal's cost is spread thinly.** In a replay on one thread, no function of ours takes over 5% by itself. [A further attempt](cheaper-deal-again.md) gained 5%.
