# The figures of quiet blocks and of allowances

Quiet blocks were to halve the cost of a block and the wait for a deal, and [allowances](allowances.md) were to keep deals on time in a burst.
This file compares the merged code with what came before it. Most of the targets were missed on these machines.

## How we measured

Each section ran on a fresh 32-core AMD EPYC virtual machine, which held all 42 validators and the driver. The two commits took turns, the older
first, three times each, with a fresh seed for every run. Both were built by `go build -o bin/ ./cmd/...`, so with the compiler's profile, and
had default settings. Each run was `calltree bench --name NAME --rate RATE --duration TIME --seed SEED --json`, and every audit passed.

A cell gives the median, and then the three runs in their order. Times are in ms unless a row says otherwise. A `-` is a percentile that fell
among refusals. Cores are those of the validators alone.

Two things limit what the figures show:

- These machines have no AVX-512 IFMA, so signatures do not use [the arithmetic in lanes](cost-of-a-block.md). 10,000 deals a second over four
  sites kept 22 of their 32 cores busy. Compare the columns of one table, and not one table with figures from elsewhere.
- The hosts had other tenants. The last row of each table gives the seconds for which the machine's cores waited for the host's, summed over
  the cores and over one turn of all the table's workloads. A turn with over 100 s was plainly disturbed. We left none out.

## Allowances in a burst and on sick machines

3b59910a brought allowances, and 486fd0ca is its parent. The runs had 40 clients and took 24 s, so the trouble lasted from about 6 s to 18 s, or
for 10 s in `jump`. The figures cover the whole run, except for the other members', which cover the burst.

| | 486fd0ca | 3b59910a |
| --- | --- | --- |
| `calm` at 10,000: p50 | 701 (712, 701, 574) | 624 (610, 624, 658) |
| p99, with none refused and all within 5 s | 1,124 (1,522, 1,124, 872) | 941 (909, 941, 1,255) |
| `sick-loss:london` at 10,000: refused, of 241,000 | 0 (0, 0, 0) | 0 (0, 0, 29,808) |
| p50 | 1,442 (1,633, 1,364, 1,442) | 1,685 (1,685, 1,516, 5,020) |
| p99 | 3,089 (3,286, 2,259, 3,089) | 4,126 (4,126, 2,539, -) |
| within 5 s, in % | 100 (100, 100, 99.96) | 99.67 (99.67, 100, 49.78) |
| p99 under 1 s again | not by the end | not by the end |
| `jump` at 20,000: refused, of 272,000 | 47,772 (43,082, 47,772, 52,579) | 49,285 (49,285, 30,391, 69,256) |
| within 5 s, in % | 78.4 (78.6, 78.4, 74.9) | 77.0 (77.0, 82.8, 63.6) |
| the other members' p99 | 9,501 (9,953, 9,501, 3,516) | 2,676 (2,676, 1,593, 3,262) |
| the other members' deals that were refused | 235 (408, 235, 0) | 0 (0, 0, 0) |
| p99 under 1 s again after, in s | not by the end | 6.0 (6.0, 1.9, 6.5) |
| waited for the host, in s | 7, 10, 3 | 28, 12, 125 |

The burst is more than this machine carries, and both commits refuse about as much. With allowances, only the four members who caused it were
refused, the others waited less in every run, and the burst's effects ended before the run did. The others' target of 1.5 s was still missed.

`sick-loss` was slower with allowances in each pair of runs, but the host was also noisier in each of those turns, so these runs cannot tell the
two causes apart. Neither commit met the target of 2 s.

## Light loads, four sites and six cores

cde37b4d ran with `--clients 1`, since f2e4e660 has only one client. Nothing was refused.

| | f2e4e660 | cde37b4d | ratio | target |
| --- | --- | --- | --- | --- |
| 100 a second for 10 s: cores | 11.15 (12.37, 10.89, 11.15) | 8.02 (8.16, 7.67, 8.02) | 0.72 | 0.6 |
| p50 | 141 (145, 140, 141) | 153 (153, 147, 155) | 1.09 | 1 |
| p99 | 178 (186, 178, 176) | 213 (213, 209, 214) | 1.20 | |
| blocks a second on a ledger | 45.9 (46.1, 45.9, 45.7) | 35.8 (36.2, 34.9, 35.8) | 0.78 | |
| 5 a second for 10 s: cores | 2.91 (2.91, 3.17, 2.87) | 2.89 (2.89, 2.69, 3.31) | 0.99 | 0.6 |
| p50 | 87 (87, 80, 90) | 82 (82, 82, 89) | 0.94 | 1 |
| p99, which is the slowest of about 50 | 117 (122, 116, 117) | 123 (123, 117, 130) | 1.05 | |
| blocks a second on a ledger | 12.1 (12.0, 13.1, 12.1) | 14.1 (14.1, 13.4, 14.8) | 1.17 | |
| `four-sites` at 10,000 for 30 s: p50 | 630 (837, 630, 590) | 531 (525, 531, 879) | 0.84 | 0.7 |
| p99 | 992 (1,346, 950, 992) | 983 (850, 983, 1,617) | 0.99 | 0.7 |
| cores | 19.2 (19.1, 19.2, 19.8) | 19.1 (19.3, 19.1, 17.3) | 1.00 | |
| 3,000 a second for 15 s under `taskset -c 0-5`: p50 | 741 (796, 657, 741) | 502 (502, 468, 749) | 0.68 | |
| p99 | 1,478 (1,495, 1,021, 1,478) | 1,079 (886, 1,079, 1,194) | 0.73 | 0.7 |
| waited for the host, in s | 70, 45, 17 | 7, 13, 149 | | |

Only at 100 a second do the ranges of the two commits lie apart. There the saving in CPU comes mostly from fewer blocks, and it costs 12 ms at
the median and 35 ms at p99.

## Allowances in an overload

The commits are again 486fd0ca and 3b59910a, with 40 clients, `--rate 10000` and runs of 28 s. The trouble lasted from about 7 s to 21 s, so the
figures from its tenth second on cover only 4 to 5 s. We took 10,000 a second as the machine's peak from `calm` above, and did not search for it.

| | 486fd0ca | 3b59910a |
| --- | --- | --- |
| `swamp-once`, 50,000 a second: commits a second from the tenth second on | 7,922 (6,357, 7,922, 8,929) | 8,600 (8,148, 9,691, 8,600) |
| of those, within 1 s of their last sending, in % | 78.2 (61.9, 97.3, 78.2) | 91.2 (87.0, 100, 91.2) |
| the share of the trouble's deals that committed, in % | 19.2 (13.9, 19.2, 20.0) | 22.2 (20.3, 23.3, 22.2) |
| deals that were not refused, and took over 5 s | 19 (103, 19, 0) | 6,036 (6,036, 2,351, 18,242) |
| p99 under 1 s again after, in s | 1 (3, 1, 1) | 2 (2, 2, 2) |
| `half-cores`: commits a second from the tenth second on | 9,911 (7,121, 10,302, 9,911) | 9,696 (9,696, 9,225, 10,304) |
| of those, within 1 s of their last sending, in % | 0.5 (0, 33.3, 0.5) | 6.0 (0, 6.0, 7.3) |
| refused, of 281,000 | 0 (11,327, 0, 0) | 0 (0, 0, 0) |
| p99 in the trouble | 2,243 (-, 1,657, 2,243) | 2,116 (2,566, 2,116, 1,815) |
| p99 under 1 s again after, in s | 5 (not by the end, 2, 5) | 5 (2, 5, 6) |
| waited for the host, in s | 61, 19, 19 | 10, 9, 30 |

With allowances, `swamp-once` committed over 80% of the peak in every run, as the target asks, but only one run had 95% of that within 1 s. Thousands
of deals now take over 5 s, where hardly any did. Half of the cores still carry nearly all of the load, with a p99 of about 2 s, so allowances
shed nothing there. Both commits miss the targets of 95% within 1 s and of being normal after 3 s.

## A minute over four sites

These ran at 10,000 a second for 60 s, with one client. In `site-loss`, London was silent from second 12 to second 48. f2e4e660 does not report
its first 10 s apart, so we compare the parts of a run by the figures of their single seconds.

| | f2e4e660 | cde37b4d | ratio | target |
| --- | --- | --- | --- | --- |
| `four-sites`: p50 | 582 (607, 582, 570) | 508 (497, 1,516, 508) | 0.87 | 0.7 |
| p99 | 1,147 (-, 1,147, 943) | 842 (842, 4,713, 802) | 0.73 | 0.7 |
| refused, of 603,000 | 0 (155,522, 0, 0) | 0 (0, 0, 0) | | |
| the first 10 s: the worst second's p99 | 1,505 (-, 1,505, 1,186) | 939 (847, 3,974, 939) | 0.62 | |
| the rest: the median second's p50 | 564 (510, 564, 581) | 515 (491, 1,469, 515) | 0.91 | |
| the rest: the median second's p99 | 728 (-, 715, 728) | 666 (651, 2,551, 666) | 0.91 | |
| the first 10 s as a whole: p99 | | 851 (771, 2,556, 851) | | |
| the rest as a whole: p99 | | 853 (853, 4,776, 790) | | |
| `site-loss`: the worst second's p99 | 1,873 (1,869, 4,088, 1,873) | 1,836 (1,831, 1,857, 1,836) | 0.98 | 1 |
| p50 | 966 (933, 1,123, 966) | 939 (939, 950, 928) | 0.97 | |
| p99, with none refused | 1,629 (1,549, 2,659, 1,629) | 1,577 (1,533, 1,644, 1,577) | 0.97 | |
| waited for the host, in s | 60, 181, 33 | 9, 271, 9 | | |

Much of the gain in p99 is a better start. Once warm, a deal is about a tenth faster, and the quieter host in two of cde37b4d's turns may
account for some of that. The first run of f2e4e660 refused deals from its first seconds on, and in most of the later ones. That looks like
the shedding that fed itself, which allowances replaced, but we kept no logs to confirm it.

## Replay

Each of the turns above began with `tools/replay.sh play`, on eight cores. Each commit had recorded the standard load once, with a seed of its own.
The times are µs for a deal.

| | f2e4e660 | cde37b4d | ratio |
| --- | --- | --- | --- |
| `cash`: wall | 13.4 (16.3, 12.8, 13.4) | 16.0 (16.0, 16.3, 15.7) | 1.20 |
| CPU | 49.4 (51.4, 48.6, 49.4) | 54.2 (54.0, 56.7, 54.2) | 1.10 |
| objects and bytes allocated | 59.4 and 8,064 | 61.9 and 8,712 | 1.04 and 1.08 |
| `title`: wall | 11.0 (11.3, 11.0, 9.2) | 14.0 (11.3, 14.0, 14.2) | 1.27 |
| CPU | 42.4 (42.6, 42.4, 38.8) | 47.7 (47.2, 50.9, 47.7) | 1.12 |
| objects and bytes allocated | 45.2 and 8,407 | 48.3 and 9,255 | 1.07 and 1.10 |

A deal has become dearer. The ranges of the CPU time lie apart, and allocations do not depend on the host. We did not look for the commits that did it.

## What we did not measure

We had no time for the mirror's lag, a block's CPU on these machines, or the highest rate with a p99 under 1 s.
