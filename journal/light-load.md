# The blocks of a light load

## The problem

100 deals a second kept 12 cores busy, because every ledger made a block in every gap. The aim was 0.3 to 0.6 times that, with a median no worse. **That aim was missed:**
fewer blocks cost time at every setting that we tried.

## Options

These are from virtual time, at one site, with 100 deals a second for about 5 s and a hop of about 11 ms. Each is one run of [the probe](paths/light-load-rhythm.patch).
A regular source is one that has delivered for over half of the recent blocks.

| a block opens | blocks a second, on six ledgers | p50 | p99 |
| --- | --- | --- | --- |
| every 16 ms, as before | 330 | 119 | 155 |
| every 32 ms | 181 | 178 | 236 |
| when the regular sources have delivered, but no more often than every 32 ms | 166 | 156 | 235 |
| the same, with 64 ms that a pause can save up | 176 | 137 | 204 |
| when they have delivered, from 6 to 32 ms after the last | 234 | 120 | 184 |
| **the same, from 16 to 36 ms** | 195 | 130 | 191 |
| the same, from 6 to 48 ms | 179 | 130 | 215 |
| the same, from 6 to 36 ms, if regular means seven blocks in ten | 413 | 100 | 146 |

We expected a rhythm of two hops, in which no batch waits. It is three, probably since `title`, `cash` and `fx` all feed each other. Waiting for a smaller share of the bytes moved along the same
curve. With a hop of 13 ms, the clock gave 336 blocks and 139 ms, a limit of 32 ms 242 and 150, one of 36 ms 219 and 157, and one of 48 ms 147 and 169.

Over four sites the kept rule takes 328 blocks and 274 ms to 203 and 286. We tried its longer wait for heavy distant loads too. That took 380 blocks and 263 ms to 234 and 283, and p99 from 300 to 362,
so it was not kept.

At 5 deals a second a tree needs nearly every block, so no pace saves CPU there. But a tree often comes back to a ledger within one gap. Letting a pause save up three gaps took p50 from 87 to 72 ms,
for 3% more blocks. Spending them on new calls too made convoys of a backlog, so only a delivery may.

## On 32 cores

These are medians and ranges of three alternating runs of 9 s. The candidate had the rhythm but not the saved gaps, and a client for each institution where f2e4e660 has one.
Certificates took about 0.85 ms each on that machine, and two fifths of all CPU.

| | f2e4e660 | with the rhythm |
| --- | --- | --- |
| 100 a second: cores | 12.3 (12.3 to 13.9) | 9.0 (8.4 to 9.3) |
| p50 in ms | 142 (138 to 144) | 159 (152 to 163) |
| 5 a second: cores | 3.2 (2.7 to 3.3) | 3.2 (3.2 to 3.5) |
| p50 in ms | 86 (81 to 97) | 101 (100 to 110) |
| p99 in ms, of about 50 deals | 126 (107 to 138) | 238 (209 to 255) |

We did not find the cause of that last p99. Virtual time does not show it.

## The gain of the gap

We also scaled the part of the gap that contention adds, switching every 5 s within a run of `four-sites` at 10,000 a second. These are medians of six seconds' p50, in ms.
A third run refused 18% of its deals from its start on, and says nothing of the gap.

| | a quarter | half | as it is | twice |
| --- | --- | --- | --- | --- |
| one run | 708 | 596 | 672 | 701 |
| another | 911 | 870 | 863 | 958 |

The optimum is as flat as it was, so the gain stays.

## The gap's upper limit feeds itself

On seven machines with London lost and two others sick, `cash` had a gap of 171 ms and made four blocks a second, while every machine was at least a quarter idle. The limit follows the time that a block takes
to be certified, and that grows with the block. Simply holding a distant ledger to 70 ms was worse on eight saturated cores: p50 was 7.7 s against 6.3, in one run each. There the leader waited 118 ms for
fresh readings, whose pulses then had only 18 ms to spare. They have more now. [A limit that falls as blocks grow](paths/gap-for-large-blocks.patch) is not in, since one pair of runs on those machines gave no verdict: 97,512 deals were refused with it and 101,704 without, on unequal hosts.

## A second look

**The targets are still missed, and no change below saves CPU.** At 5 deals a second we counted why each block was made, in virtual time at one site, for 10 s.

| a block that has | of 847 |
| --- | --- |
| a batch that a tree waits for | 554 |
| no such batch, but a call. Most are changes of rate | 146 |
| only acknowledgements, or [outcomes for a witness](witnesses.md) | 132 |
| only the time | 15 |

At 100 a second, 98% of the blocks have a batch that a tree waits for. So blocks already follow demand, and even with none for acknowledgements or time the cores would be 0.83 of today's.
In a profile at 5 a second, checks of certificates were 20% of the validators' CPU, the scheduler and its monitor 19%, reading from links 11%, the engine's log 7%, sending 6%, Ed25519's checks 5% and executing 4%.
Measuring the links was 1.3%, and pings 0.9%.

| tried | result | kept |
| --- | --- | --- |
| Acknowledgements wait 200 ms for company, and not 100 | 2% fewer blocks, since ticks take their place. The root's word on a deal comes 90 ms later | no |
| A follower leaves its certificate unchecked for 100 ms, and the leader holds it for 52 | 7% fewer checks in virtual time. On eight cores, 2.22 and 2.14 cores against 2.17 and 2.16 | no |
| Followers wait 400 ms longer before they offer a batch again | 5% fewer writes in virtual time. A lost batch would wait that much longer | no |
| [Near validators execute a block before it is final](paths/near-anticipation.patch) | 37 writes for a block in place of 48, and one sync. On eight cores, 2.44, 2.36 and 2.60 cores against 2.47, 2.56 and 2.60, with a p50 of 82, 80 and 164 ms against 92, 108 and 132 | no: every network could then be sent back to its checkpoints |
| A ledger on crowded machines may spend saved gaps too | On eight cores, p50 was 74 and 110 ms against 106 and 134, for the same cores. With idle cores it changes nothing | yes |

The runs on eight cores alternated, took 10 or 12 s each, and shared a busy machine. What is left is to let two of the seven seats sleep through most blocks, or a cheaper certificate.
