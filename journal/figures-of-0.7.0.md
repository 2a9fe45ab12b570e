# The figures of 0.7.0

This file compares 29f7ad82 with four earlier commits on one machine. It is faster than b4049aa6 and 08cb31d on the standard mix. The targets
for halving the wait, for light loads and for sick machines were missed, and `sick-loss` may have a longer tail than it had.

## How we measured

A fresh 32-core AMD EPYC virtual machine without AVX-512 IFMA held all 42 validators and the driver. One machine ran the first table, and another
ran the other three. Old and new took turns, the older first, three times each, and a turn ran all of that machine's workloads. Every commit was
built by `go build -o bin/ ./cmd/...` and had default settings. Each run was `calltree bench --name NAME --rate RATE --duration TIME --seed SEED
--json` with a fresh seed, and all 72 audits passed. By default 29f7ad82 and 49ce0d20 have 40 clients, and the older commits have one.

A cell gives the median, and then the three runs in their order. A ratio is the new median over the old. Times are in ms unless a row says
otherwise. A `-` is a percentile that fell among refusals. Cores and CPU are those of the validators alone.

Two things limit what the figures show:

- The runs took 8 to 30 s, where the targets against f2e4e660 ask for 60 s. So a cold start sets much of each p99.
- The hosts had other tenants. The last row of each table gives the seconds for which the machine's cores waited for the host's, summed over
  the cores and over one turn. A turn with over 100 s was plainly disturbed, and **four of the second machine's six turns were.** We left none
  out. Where two ranges overlap, the ratio is weak evidence.

## Against b4049aa6

The rate was 3,000 a second unless a row says otherwise. Only `isolate:cash` refused deals, and in each of its runs one call that did not need
`cash` was refused too. In `rotating`, every ledger replaced a validator.

| | b4049aa6 | 29f7ad82 | ratio | target |
| --- | --- | --- | --- | --- |
| the standard mix for 20 s: p50 | 202 (237, 202, 184) | 155 (169, 155, 141) | 0.77 | |
| p99 | 295 (492, 295, 253) | 208 (235, 208, 191) | 0.71 | |
| CPU for a deal | 5.57 (5.57, 5.50, 5.79) | 5.86 (5.88, 5.86, 5.78) | 1.05 | |
| `hot-account` for 15 s: p50 | 210 (215, 210, 193) | 159 (201, 159, 143) | 0.76 | 1, met |
| p99 | 295 (295, 309, 264) | 219 (301, 219, 196) | 0.74 | 1, met |
| CPU for a deal | 5.41 (5.41, 5.64, 5.37) | 5.71 (5.58, 5.77, 5.71) | 1.06 | |
| `isolate:cash` for 20 s, cut off for 10 s: p50 of the calls that do not need `cash` | 137 (137, 138, 128) | 76 (112, 76, 72) | 0.56 | 1, met |
| their p99 | 584 (618, 543, 584) | 136 (275, 136, 118) | 0.23 | 1, met |
| deals refused, of 60,000 | 27,719 (27,719, 29,178, 27,411) | 4,812 (6,382, 4,812, 4,214) | 0.17 | 1, met |
| locks stranded at the end of the partition | 132 (132, 126, 154) | 116 (272, 108, 116) | 0.88 | 1, met |
| from the heal until nothing old was held | 1,019 (765, 1,031, 1,019) | 1,027 (1,299, 1,027, 767) | 1.01 | 1, level |
| `rotating` at 3,400 for 18 s: p50 | 182 (182, 182, 172) | 167 (204, 167, 151) | 0.92 | 1, met |
| p99 | 275 (275, 275, 243) | 270 (351, 270, 242) | 0.98 | 1, met |
| the longest pause | 112 (114, 112, 97) | 121 (158, 110, 121) | 1.08 | 1, missed |
| the slowest rotation | 1,803 (1,892, 1,803, 1,697) | 2,084 (2,084, 2,131, 1,936) | 1.16 | 1, missed |
| waited for the host, in s | 91, 53, 7 | 183, 13, 1 | | |

Deals wait less, and the cost is about 5% more CPU for each. The new commit's disturbed first turn was slower than the old one's in `rotating`,
and in the p99 of `hot-account`. A rotation takes about 0.3 s longer, and those ranges lie apart. The partition lasted about as long as a client's
patience, so the count of refusals depends on when the last retry falls, and says little about longer partitions.

## Against f2e4e660

29f7ad82 ran with `--clients 1`. Nothing was refused.

| | f2e4e660 | 29f7ad82 | ratio | target |
| --- | --- | --- | --- | --- |
| `four-sites` at 10,000 for 30 s: p50 | 774 (776, 514, 774) | 570 (491, 682, 570) | 0.74 | 0.7, missed |
| p99 | 1,404 (1,404, 860, 1,615) | 998 (846, 1,193, 998) | 0.71 | 0.7, missed |
| cores | 19.3 (19.3, 20.7, 18.0) | 18.0 (19.7, 17.6, 18.0) | 0.93 | |
| 3,000 a second for 12 s under `taskset -c 0-5`: p50 | 555 (555, 390, 1,248) | 582 (392, 582, 1,054) | 1.05 | |
| p99 | 892 (892, 558, 1,792) | 936 (668, 936, 1,513) | 1.05 | 0.7, missed |
| 100 a second for 8 s: cores | 11.42 (11.04, 11.42, 11.44) | 7.70 (7.70, 8.60, 7.40) | 0.67 | 0.6, missed |
| p50 | 130 (130, 125, 136) | 148 (148, 164, 148) | 1.14 | 1, missed |
| p99 | 163 (163, 154, 176) | 208 (204, 228, 208) | 1.28 | |
| 5 a second for 10 s: cores | 3.07 (3.26, 2.86, 3.07) | 2.73 (2.34, 3.45, 2.73) | 0.89 | 0.6, missed |
| p50 | 85 (83, 85, 89) | 74 (74, 91, 74) | 0.87 | 1, met |
| `wide-area` at 3,000 for 12 s: p50 | 1,036 (1,023, 1,036, 1,109) | 1,007 (995, 1,007, 1,056) | 0.97 | 1.1, met |
| p99 | 1,142 (1,125, 1,142, 1,221) | 1,104 (1,098, 1,104, 1,170) | 0.97 | 1.1, met |
| waited for the host, in s | 66, 247, 232 | 9, 375, 257 | | |

Only at 100 a second do the ranges lie apart. As [before](figures-of-quiet-blocks.md), a third of the CPU is saved there, and deals wait longer.
`four-sites` is close to its target by the medians, but its three pairs of runs gave 0.60, 1.39 and 0.62 for p99. On six cores the runs of one
commit differ by up to three times, so they show neither a gain nor a loss. An earlier target, to be at most 10% slower than f2e4e660 in
`four-sites`, in `wide-area` and on six cores, is met by the medians.

## Against 49ce0d20

These ran at 10,000 a second for 24 s, so the trouble lasted from about 6 s to 18 s. The figures cover the whole run unless a row says otherwise.

| | 49ce0d20 | 29f7ad82 | ratio | target |
| --- | --- | --- | --- | --- |
| `sick-loss:london`: refused, of 241,000 | 5,397 (0, 14,146, 5,397) | 0 (0, 1,495, 0) | | none, missed in one run |
| p50 | 2,602 (1,568, 4,275, 2,602) | 1,922 (1,758, 3,246, 1,922) | 0.74 | |
| p99 | - (2,531, -, -) | 4,452 (4,452, 10,724, 4,022) | | 2 s, missed |
| the worst second's p99 | - (3,129, -, -) | 8,165 (8,165, -, 7,544) | | |
| within 5 s, in % | 70.5 (100.0, 58.3, 70.5) | 99.4 (99.4, 91.2, 99.4) | | 99.9, missed |
| `lossy-leader`, with none refused and all within 5 s: p50 | 1,003 (737, 1,003, 1,516) | 1,318 (641, 1,318, 1,500) | 1.31 | |
| p99 | 2,251 (2,124, 2,251, 2,805) | 2,196 (1,753, 2,196, 2,232) | 0.98 | |
| the worst second's p99 | 3,032 (3,990, 2,476, 3,032) | 2,434 (2,126, 3,020, 2,434) | 0.80 | 2 s, missed |
| p99 from 5 s into the trouble | 1,450 (1,345, 1,450, 2,358) | 2,265 (845, 2,265, 2,300) | 1.56 | |
| seconds with a p99 over 1 s, from the trouble on | 16 (10, 16, 18) | 18 (3, 18, 18) | 1.12 | |
| waited for the host, in s | 66, 247, 232 | 9, 375, 257 | | |

`sick-loss` points both ways. On a disturbed host the new commit refused far fewer deals. But in the first pair, which was the quietest, its p99 was
4.5 s against 2.5 s and its worst second 8.2 s against 3.1 s, although its host was the quieter of the two. That may be a regression, and we did
not look for its cause. With neither commit was p99 under 1 s again by the end of a run.

In the first pair of `lossy-leader`, the new commit had 3 slow seconds against 10. In the disturbed turns nearly every second was slow with both.

## Against 08cb31d

This is the first working version. The standard mix ran at 3,000 a second for 10 s, and nothing was refused.

| | 08cb31d | 29f7ad82 | ratio | target |
| --- | --- | --- | --- | --- |
| p50 | 545 (545, 1,036, 544) | 150 (149, 215, 150) | 0.28 | |
| p99 | 1,002 (764, 1,631, 1,002) | 201 (201, 335, 200) | 0.20 | |
| CPU for a deal | 8.42 (8.68, 6.77, 8.42) | 5.79 (5.86, 5.34, 5.79) | 0.69 | |
| waited for the host, in s | 66, 247, 232 | 9, 375, 257 | | |

## What we did not measure

We did not repeat `site-loss`, `jump`, the overloads, the replay or a block's CPU, and did not search for the highest rate with a p99 under 1 s.
