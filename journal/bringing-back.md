# Bringing f2e4e660 back

After e06120f6 we built ports, timers, keys for staff, numbered logs, the mirror and the speed over four sites. That work was set aside as
one commit, f2e4e660, since its CI did not pass dependably and it changed format 5, which had been released meanwhile. It is now part of
format 7.

**Its journal entries are as it wrote them.** They say format 5 where the rule is now 7, cite commits that are gone, and some describe its
own cuts, with branches and `reconcile`, which were dropped.

## How

| option | why, or why not |
| --- | --- |
| `git merge` | does nothing, since git counts the commit as merged |
| one feature at a time | there is one commit to untangle, and each part costs a run of CI |
| one three-way `git cherry-pick -n`, split by directory | chosen. About 300 files had conflicts |

The ledger's layers were flattened by a script before the merge, which cut its conflicts from 111 to 77, and were
[restored afterwards](ledger-layers.md). The logs of formats 1 to 6 guarded the results.

Dropped were its cuts, `LinesPaced`, `OutdatedIsRefused`, and its refusal of dry runs that are not judged. Format 6 had a fix of its own for each.

## What a clean merge got wrong

- Parallel execution was off, and its test passed. A test now demands that 100 of 100 payments stand.
- `pool.Drop` reported each request twice.
- The greeting between idle ledgers shifted batch numbers, which broke three tests and left one passing with its rule taken out.
- One test was overwritten, and was found only by listing the names on both sides.

Independent testers then found about twenty more faults, most of them where a feature meets a cut or a switch. They are in `bugs/`, or among
the README's known issues. The worst for an upgrade was older than the merge:
[a peer on b4049aa6 stalled for good after a partition](bugs/old-peer-stalls-after-partition.md). No upgrade test had a partition in it.

## Speed against f2e4e660

These are two sets of three alternating runs on 32-core AMD EPYC virtual machines, in the order in which they ran. Each cell is p50 / p99 in
ms. Every audit passed. A star marks a run in which the machine's cores waited over 20 s in all for their host.

| run | f2e4e660 | 94fdf9ca | f2e4e660 | a1db2d22 |
| --- | --- | --- | --- | --- |
| `--name four-sites --rate 10000 --duration 30s` | 632 / 1,775 | 564 / 930 | 1,275 / 5% refused* | 572 / 920 |
| | 515 / 800 | 567 / 914* | 511 / 884 | 563 / 910 |
| | 1,506 / 6,571* | 784 / 1,718* | 525 / 892* | 729 / 1,601* |
| `--name wide-area --rate 3000 --duration 20s` | 1,019 / 1,118 | 1,017 / 1,102 | 1,052 / 1,161* | 1,034 / 1,120 |
| | 1,014 / 1,092 | 1,360 / 1,718* | 1,014 / 1,098 | 1,031 / 1,120 |
| | 1,040 / 1,308* | 1,125 / 1,349* | 1,058 / 1,157* | 1,042 / 1,132* |
| `--rate 3000 --duration 15s` under `taskset -c 0-5` | 383 / 589 | 402 / 645 | 723 / 1,083* | 463 / 780 |
| | 375 / 548 | 1,439 / 2,127* | 381 / 663 | 429 / 768 |
| | 825 / 1,490* | 798 / 1,384* | 903 / 1,397* | 651 / 1,036* |

Half the runs were disturbed, so the medians say little. In the three undisturbed runs of each side, `wide-area` is the same, and
`four-sites` has a p50 that is 10% higher and a p99 that is 4% higher. **On six cores p50 is 13% higher, and p99 30%,** though those runs of
the merged code also waited more for their host. A third set, after the compiler's profile had been renewed, did not show that gap. It also
timed the features. These are its medians and ranges.

| | f2e4e660 | e947d844 |
| --- | --- | --- |
| six cores: p50; p99, in ms | 732 (565 to 805); 1,092 (1,059 to 1,373) | 615 (486 to 840); 1,157 (784 to 1,515) |
| `tools/ports load --rate 3300`: p99 on the hot row, in ms | 376 (304 to 408) | 360 (323 to 397) |
| `tools/mirror.sh 10000 12 auditor`: median lag, in s | 1.37 (1.14 to 3.44) | 2.21 (2.07 to 2.37) |
| `tools/replay.sh`, `cash`: µs for a deal | 14.4 (13.9 to 15.3) | 16.9 (16.3 to 17.7) |
| the same, `title` | 10.9 (10.4 to 12.0) | 12.4 (12.3 to 12.6) |
| the same, a dear Starlark method | 62 (60 to 63) | 64 (60 to 70) |
| seconds that the cores waited for their host in a whole run | 10 (2 to 13) | 39 (26 to 51) |

**The replay is 14 to 17% slower, and the mirror lags 60% more.** Neither has been profiled. The replay allocates 8 to 9% more, and formats
6 and 7 keep records and vouchers of commits that f2e4e660 did not. The mirror now writes an indexed row for each part of a deal, in order
to name splits.

## What that work reported

These are as that work reported them, mostly from single runs. Its target was 10,000 deals a second on seven 8-core machines at four sites.

| run | result |
| --- | --- |
| 30 minutes at the target | p99 0.91 s, none of 18 million refused, and the audit passed |
| A silent site, three runs | usual p99 1.0 to 1.3 s, worst 1.6 to 3.2 s, back under 1 s in 4 to 18 s |
| The same, while two other machines lost half their CPU | p99 over 10 s, and 25% refused |
| Five times a guessed peak | 92% on time, but none when capacity shrank |
| Against 397c831 | 11% more CPU for a deal; p99 225 against 332 ms |

Its last check was not clean. It showed no loss or wrong answer, but nine recorded runs failed on time at load averages of 100 to 620, and
`make soak` failed.

Its soak left some seeds undiagnosed: 832 and 932 of `TestAnyFive`, and 83003385, 83007193, 83009898, 85007806 and 7100553 of the whole
validators. A seed tells another story on other code, so we cannot say whether e06120f6 has those faults.
