# Figures of earlier releases

These were measured before format 5, on the commits that they name. They are kept because the other files here argue from them. [Performance](../docs/performance.md) has today's.

Unless a section says otherwise, the load is the standard mix on six ledgers of seven validators, with BLS certificates and default settings, and a figure is one run that passed its audit.
The release 84d74fa used Ed25519 certificates by default. Timings that name no commit are from before format 4.

## Separate machines

**Six machines of two cores carry 3,000 deals a second with a p50 under 0.4 s and a p99 of 0.6 to 0.7 s. The goal, a p99 under 0.5 s, is not met.**

Six virtual machines of two cores each run seven validators, at most two of them from one ledger. Their speeds differ by up to
two times, and change within a minute. Their traffic goes through tunnels that use their own cores, so a packet costs more than on a real network.
They are set up by `tools/consortium.sh`, as root so that priorities apply, and are driven from another machine by
`calltree bench --network`. Sets A, B and C were started separately. Their memory had been used before, so the
figures leave out the cost of a virtual machine's first use of each page. The commit is b9e2e41. The machines are AMD EPYCs, and those of set A were seen to have
[AVX-512 IFMA](#certificates), without which a block costs about 1.5 ms more.

| 3,000 deals a second | set | p50 | p99 | refused |
| --- | --- | --- | --- | --- |
| for 30 minutes | A | 378 ms | 690 ms | none of 5,424,085 |
| for 5 minutes | B | 365 ms | 588 ms | none of 904,541 |
| for 5 minutes | C | 332 ms | 625 ms | none of 904,547 |

No leader changed in the 30-minute run, and the largest validator took 480 MiB at its end.

| other runs | set | result |
| --- | --- | --- |
| 100 s at 3,000, with the power of `cash`'s leader's machine cut for 30 s | C | p99 was 876 ms over the run, and nothing was lost. The worst second's p99 was under 1.4 s at the cut, and under 1.2 s after the return. |
| 70 s at 3,000, with `pool` cut off for 30 s | B, C | Deals that did not need `pool` had a p99 of 728 and 631 ms, and none of them was refused. Some waited up to 2.7 s at the cut, behind a change of tariff. |
| 10 s at 6,000, between two spells at 3,000 | B | The worst second's p99 was under 2 s, and it was under 1 s again in the first second after the burst. No deal was refused. |
| 60 s at 4,500 | B, C | p99 was 1,027 and 632 ms. No deal was refused. |
| 60 s at 5,000 | C | p50 was 419 ms and p99 780 ms. No deal was refused. |
| 110 s at 3,400, with a validator of every ledger rotated every 15 s, six times | B, B, C | p99 was 1,549, 1,772 and 1,260 ms, and no deal was refused. Both runs on B **failed the audit**, which could not read the state from a validator of `cash` that was being replaced. It found no wrong answer. In these runs only three validators hashed a snapshot. Today all do, which costs more and has not been timed. |

A power cut silences a machine and drops its unsynced writes. The partition dropped packets between `pool`'s validators and those of the other ledgers.

### What limits them

A deal waits for seven blocks in a row, so a step takes about 50 ms. A few commits earlier, about 18 ms of that was the wait for the next block, 13 was ordering, and the rest was checking, executing and
certifying. A leader's `calltree_block_phase_seconds` shows these. More frequent blocks would shorten the wait, but each has a
fixed cost on every validator, so they would fill the machines. The slowest seconds come when two machines are slow at once, since a ledger then needs a
validator on one of them. For a lower latency, give each machine more cores.

### Forty-two machines

**With a machine of four cores for each validator, six ledgers carry 25,000 deals a second with a p99 of 0.54 s. The aim of 45,000 is not met.**

These runs are of commit 11a529d, from a cold start, with 1.6 million cargoes and **raised limits**: `trees = 400000`, `locks_per_root = 50000` and
`block_steps = 4000000`. The machines are of the kind above, and are set up in the same way. Three more each ran
`calltree bench --network NET --rate RATE --duration 60s --cargoes 1600000 --share N/3`, and `calltree audit` merged their histories.

| for 60 s | p50 | p99 | refused |
| --- | --- | --- | --- |
| 25,000 a second | 321 ms | 542 ms | none of 1,508,949 |
| 22,500 a second, with every ledger's leader and the next seat killed after 20 s | 349 ms | 719 ms | none of 1,357,879 |
| 30,000 a second, not audited | | | **overloaded** after about 15 s, and 6% were refused |

The killed validators were started again after the load, for the audit. No rate between 25,000 and 30,000 was tried.

The limit was the one thread on which that build executed `cash`. It took about 29 µs a deal on these machines, so at 25,000 it was three quarters busy on the
leader. Its cost varies with the machines: on another set it took 22 µs, and an earlier build held 33,000 for 18 s with a p99 under 0.9 s, unaudited.
Much higher rates need more ledgers. A leader sends about 17 Mbit/s for each 1,000 deals a second.

## Growth

These ran on [separate machines](#separate-machines), set up by `tools/consortium.sh`. Before the first two, each machine's memory was filled with page cache, since
a virtual machine's first use of a page is costly.

### Eight regions

**Eight regions carry 78,000 deals a second with a p99 under 1 s, which is 5.2 to 6 times what one carries.** The goal of 6 times is met only against one region's lower figure.

Each machine has four cores and six validators. The validators are new, and the full load begins at once: `calltree bench --network --regions N --rate R --duration 60s`,
from three drivers for eight regions. The commit is 0d8f67c, and the limits were raised to `trees = 200000` and `locks_per_root = 50000`.

| regions | machines | deals a second | p50 | p99 | refused |
| --- | --- | --- | --- | --- | --- |
| 1 | four sets of 7 | 13,000 | 393 to 506 ms | 596, 739, 810 and 1,309 ms | none |
| 1 | the same | 15,000 | 508 to 1,807 ms | 756 ms on one set, and over 1.3 s on the others | 4% on one set |
| 8 | 56 | 78,000 | 539 ms | 930 ms | none of 4,706,202 |
| 8 | 56 | 90,000 | 690 ms | 1,968 ms | none of 5,430,112 |

At 78,000, the first second's p99 was 1.5 s and the third's 0.8 s. With eight regions a validator checks about three times as many certificates, which take a fifth of its CPU.

### A state larger than memory

Every validator had a cgroup of 512 MiB, page cache included, on seven machines of four cores. The state of `cash` took 2.0 GiB on disk, and that of `title` 2.1 GiB.
The load was `calltree bench --network --accounts 50000000 --cargoes 125000000 --skew 0 --rate 3000 --duration 300s`, at 300bc74, and the validators' caches began empty.

| p50 | p99 | the worst second's p99 | refused | each machine read |
| --- | --- | --- | --- | --- |
| 248 ms | 472 ms | 1,027 ms, in the first | none of 906,097 | 7,100 times and 38 MiB a second, at 0.1 ms a read |

The history passed the audit, and the final state was not checked. The first states were written straight into the store, and not imported. The disks are virtual, and their hosts may cache them.
The two slowest validators of `cash` were at times over 10 s behind, so the ledger had none to spare then.

### Two hours

Six machines of two cores ran `calltree bench --network --rate 3000 --duration 2h --uuids 0.5`, with no retention. The commit is 05c6fca, whose blocks were slower than today's.
None of 21,713,082 deals was refused, and p99 was 1.6 s.

| | minutes 30 to 40 | the last ten minutes |
| --- | --- | --- |
| the median second's p99 | 1,117 ms | 848 ms |
| the largest validator's memory | 529 MiB | 609 MiB |
| the mean validator's memory | 251 MiB | 377 MiB |

The mean validator's memory **grew by half**, which is less than its caches of 288 MiB or more can take as the state grows. Each machine's seven validators wrote 16 to 21 GiB, which is about 5 kB a deal over all 42.

With caches that are soon full, memory levels off. One shared machine ran `calltree bench --network --rate 300 --duration 64m --accounts 10000 --uuids 0.5`
once, on an early build of format 4, against a devnet with `cache_mib = 16`. The ledgers' states grew to between 18 and 141 MB. We have not repeated that at the higher rate.

| resident memory, in MiB, at minute | 10 | 20 | 30 | 40 | 50 | 60 |
| --- | --- | --- | --- | --- | --- | --- |
| the mean validator | 134 | 136 | 140 | 141 | 141 | 142 |
| the largest | 156 | 157 | 161 | 161 | 163 | 162 |

## One machine

All 42 validators and the driver run on one 32-core AMD EPYC virtual machine. Such machines differ widely in speed, so compare
two figures only if they are in the same row. Old and new commits ran in turn.

### A high rate

The peak is the highest rate that kept p99 at or under 1 s for 60 s, in `calltree bench --rate RATE --duration 60s`. The runs alternated, and each went up after a
rate that held and down after one that did not. Commit 0ebd874 added `--limits locks_per_root:50000,trees:200000`. The processor lacked AVX-512 IFMA.

| | 0ebd874 | 84d74fa |
| --- | --- | --- |
| rates that held, with their p99 | 18,100 (898 ms), 19,500 (813) and **21,000** (985) | 10,300 (704 ms), 10,600 (672) and **11,000** (752) |
| rates that did not | 21,000 in another run (1,522 ms), and 22,600, which refused 4% | 11,100 (1,035 ms), 11,400 (1,397), and 12,000, which refused 6% |
| CPU for a deal at the peak, over all validators | 1.05 ms | 2.08 ms |

### Light load, few cores, distance and failing leaders

Each row is the median and range of three runs of 10 to 20 s at 3,000 deals a second, unless it says otherwise. The commit is b9e2e41, and the processor lacked
AVX-512 IFMA. Its host was busy during the first runs, which gives most of the ranges' upper ends. No deal was refused. Times are in milliseconds.

| setting | `calltree bench` and | measured | 84d74fa |
| --- | --- | --- | --- |
| the standard mix | | p50 160 (137 to 284), p99 250 (188 to 414), 15 cores | p50 124 (119 to 338), p99 196 (165 to 941), 19 cores |
| a light load | `--rate 100` | p99 153 (149 to 345), 10.5 cores | p99 213 (127 to 432), 11.3 cores |
| contended records | `--name contention` | p99 272 (184 to 462) | p99 723 (162 to 7,340) |
| a hot account, one run | `--name hot-account` | p99 194 | |
| slow links between ledgers, one run | `--name slow` | p50 2,972, p99 4,996 | |
| six cores | under `taskset -c 0-5` | p50 356 (324 to 420), p99 563 (510 to 815) | |
| leaders die | `--name kill-leaders` | commits paused for 46 to 91 | |
| leaders freeze | `--name pause-leaders` | commits paused for 278 to 510 | |

When there is CPU to spare, validators spend it on more frequent blocks. So a deal at 3,000 a second costs 5.0 ms of CPU here (3.8 to 5.1), against 5.9 ms at 93253d6
(4.7 to 6.0). At 93253d6 an idle network took 0.17 cores, or 0.20 on CometBFT, measured as its validators' CPU time over 30 s.

### Other traffic, on eight cores

These are the medians and ranges of three alternating runs of `calltree bench --name NAME --rate 2000 --duration 10s`, on an AMD EPYC
virtual machine of eight cores whose speed varied widely. The newer build is 906ecf5 with the compiler's profile of c118382. Times are in
milliseconds. Both builds spend spare cores on more frequent blocks, so the CPU for a deal is far higher here than at a high rate.

| workload | p50 | p50 of 84d74fa | p99 | p99 of 84d74fa | CPU for a deal | CPU of 84d74fa |
| --- | --- | --- | --- | --- | --- | --- |
| `steep` | 212 (95 to 222) | 770 (210 to 1,139) | 414 (251 to 456) | 1,199 (285 to 2,068) | 3.0 | 3.5 |
| `resale` | 200 (102 to 223) | 858 (210 to 876) | 376 (229 to 527) | 1,310 (295 to 1,341) | 3.0 | 3.5 |
| `millions` | 176 (123 to 200) | 583 (281 to 892) | 366 (212 to 377) | 906 (436 to 1,550) | 3.0 | 3.5 |
| `reads` | 176 (139 to 187) | 489 (306 to 770) | 349 (244 to 366) | 719 (409 to 1,244) | 3.0 | 3.4 |
| `contention` | 168 (161 to 186) | 424 (272 to 589) | 418 (375 to 419) | 3,076 (1,693 to 5,289) | 3.1 | 4.7 |
| `hot-dry` | 151 (127 to 192) | 364 (196 to 784) | 360 (351 to 383) | 530 (272 to 1,089) | 2.8 | 3.0 |

No deal was refused, apart from six in one run of `contention` on 84d74fa. In the machine's fastest spell, `hot-dry` had a lower p99 on 84d74fa.

### A hostile tenant

Two ledgers' 14 validators and their clients share a virtual machine with 8 cores of an AMD EPYC. Each validator has the heap that it would choose
under a cap of 1 GiB, and its peak resident memory is measured. An honest member sends 20 ordinary deals a second, while another sends one kind of heavy load.
Each row is one run at 98b1e60.

| the heavy load | what became of it | the honest member's p99 | the most memory |
| --- | --- | --- | --- |
| 1,000 calls near the step limit, with retries | all committed in 12 s | 186 ms | 120 MiB |
| one tree of 241 heavy segments | committed in 3.4 s | 273 ms | 91 MiB |
| 2,000 calls with 64 KiB of arguments, with retries | all committed in 10 s | 159 ms | 313 MiB |
| 50 calls of 4,096 writes | all committed in 1.2 s | 179 ms | 136 MiB |
| 50 scans past a tree's 8 MiB | all rejected in 2.6 s | 279 ms | 314 MiB |
| 3,000 reads of a record of 65 KB | all answered in 1.2 s | 172 ms | 269 MiB |

No validator died, no leader changed, and every honest deal committed. The large arguments vary most: in six runs on two earlier commits, the honest p99 was 0.4 to 0.6 s
in four, and 1.1 and 1.4 s in the first two after the machine had started. Limits has the budgets that bound such work.

With uplinks of 100 Mbit/s, a burst of 12 MB of random arguments committed in 6 s as 200 calls and in 8 s as 12,000, with no change of leader.

## Contracts and the ledger

These are Go benchmarks on one core of an AMD EPYC virtual machine. They leave out signatures, disks and sockets.

The [booking example](../examples/booking) has three segments on three ledgers. This is what one replica of each spends
on decoding and executing a booking, as the medians and ranges of five alternating runs of
`go test ./examples/booking -run '^$' -bench Book -benchtime 20000x -cpu 1`. The newer code is of about 98b1e60.

| contracts in | time | allocated | 84d74fa |
| --- | --- | --- | --- |
| Go | 48 µs (37 to 62) | 9 KB | 68 µs (60 to 80), 17 KB |
| Starlark | 82 µs (55 to 87) | 12 KB | 226 µs (189 to 241), 77 KB |

A Starlark method that uses all its 500,000 steps takes 4 to 23 ms, depending on what it does
(`go test ./contract/script -run '^$' -bench Budget -cpu 1`).

Holds that wait for a missing root do not slow other calls. With 180,000 holds in doubt, an empty block takes 0.013 ms and a
checkpoint takes 36 ms (`go test ./internal/ledger -run '^$' -bench InDoubt`).

## Certificates

BLS is the default scheme. Ed25519 certificates are larger, and cheaper to check. Checks are quicker on a processor with AVX-512 IFMA, such as
AMD's from Zen 4 and Intel's servers from Ice Lake, and the verdicts are the same without it. The times are medians of three runs at ae9f407, on one
core of an AMD EPYC. They are from `go test ./internal/protocol/certify/bls ./identity -run - -bench Verify -cpu 1`, with
`GODEBUG=cpu.avx512ifma=off` for the last column.

| checking | with IFMA | without |
| --- | --- | --- |
| one BLS certificate, whose signature has 48 bytes | 430 µs | 910 µs |
| six, of six ledgers, together | 830 µs | 2,280 µs |
| the five signatures of an Ed25519 certificate, which have 320 bytes | 48 µs | 128 µs |

Signing a share takes 220 µs with BLS, and 18 µs with Ed25519. At 3,000 deals a second and 16 blocks, a follower on an 8-core machine
took 7.7 ms of CPU for each block with IFMA, and 9.2 ms without, its deals included.

## Followers

All 42 validators ran on one 8-core AMD EPYC virtual machine, and the driver with its followers on another. The command was
`calltree bench --network NET --cargoes 200000 --rate RATE --duration 25s --clock-slack-ms 200`, with `--followers 10` for 400 followers in all, on a new network each time.
At 4,200 deals a second p99 was 618 ms, and at 5,000 it was 1,158 ms, so 2,300 is about half the peak. Each figure is the median and range of three
alternating runs, with the code of 1d8b435 a few commits earlier. The row for 1,800 is from deafe1e.

| deals a second | p99 with none | p99 with followers | ratio | p50 with none, and with them | furthest behind |
| --- | --- | --- | --- | --- | --- |
| 1,800 | 598 ms (510 to 619) | 421 ms (378 to 641) | 0.70 | 210 and 242 ms | 635 ms |
| **2,300** | 638 ms (633 to 792) | 725 ms (694 to 775) | **1.14** | 244 and 298 ms | 730 ms |
| 2,800 | 511 ms (392 to 618) | 730 ms (643 to 864) | 1.43 | 244 and 350 ms | 722 ms |

So followers are not free on busy machines, and above half the peak they lengthen p99 by more than a quarter. These short runs include a cold start, which makes p99 noisy.

## Books and commands

**Events and statements cost the standard mix about 3% more CPU.** That is the median of six alternating pairs, whose ratios were 0.98 to 1.10, against
[a build without them](books.md#what-it-cost). Each was `calltree bench --rate 2500 --duration 20s` at 30e0da4, on one such machine.

`tools/time-commands.sh` gave the table below on one such machine, which also ran the devnet's 42 validators, with the same code as the followers. Each time is the
median of three runs, and includes starting the command. It is from the one of two machines on which `batch` was slower. `batch` sends 16,000 calls a second, and the gateway 5,000.

| command | small | time | large | time |
| --- | --- | --- | --- | --- |
| `batch --check`, lines | 2,000 | 0.06 s | 200,000 | 2.45 s |
| `batch`, lines | 2,000 | 0.26 s | 200,000 | 12.40 s |
| `batch` of a file that has been paid, lines | 2,000 | 0.22 s | 200,000 | 7.22 s |
| `gateway`, calls from curl, 300 at once | 100 | 0.07 s | 10,000 | 1.90 s |
| `statement`, changes | 2,000 | 0.08 s | 200,000 | 1.40 s |
| `statement`, changes in a block each | 10 | 0.13 s | 1,000 | 0.27 s |
| one `statement` of 2,000 changes, by the calls that the ledger has had | 6,000 | 0.07 s | 809,000 | 0.15 s |
| `events`, entries | 2,000 | 0.09 s | 200,000 | 4.51 s |
| `verify`, receipts | 2,000 | 0.12 s | 200,000 | 6.73 s |
| `list`, keys | 1,000 | 0.06 s | 100,000 | 1.01 s |
| `inbox`, drafts | 10 | 0.15 s | 1,000 | 0.15 s |
| `inbox sign`, drafts | 10 | 0.15 s | 1,000 | 0.22 s |
| `withdraw`, drafts | 10 | 0.05 s | 1,000 | 0.05 s |
| `describe`, lines of source | 20 | 0.08 s | 2,000 | 0.07 s |
| `review`, lines of source | 20 | 0.04 s | 2,000 | 0.05 s |
| `validator backup`, MB | 2 | 0.19 s | 93 | 3.18 s |
| `validator verify-backup`, MB | 2 | 0.42 s | 93 | 4.32 s |

## The TypeScript SDK

**These figures were measured at 84d74fa**, against two ledgers of seven validators each, so a call's time is mostly the ledgers'.
They are medians of three runs of `make build && cd sdk/typescript && npm run timings`, with Node.js 20 on a 32-core AMD EPYC. The
client's own CPU time is in brackets.

| operation | Ed25519 certificates | BLS certificates |
| --- | --- | --- |
| `call` across both ledgers, until applied | 44 ms (6) | 88 ms (70) |
| 5,000 such calls at once | 2.0 s (2.3) | 2.3 s (2.2) |
| `read` of one key | 15 ms (3) | 38 ms (34) |
| `read` of 5,000 keys | 150 ms (175) | 215 ms (227) |
| `history` of 10,066 entries | 0.7 s (0.9) | 1.1 s (1.3) |
| verifying a receipt, starting from the genesis | 1.0 ms | 31 ms |

## Not measured since 84d74fa

**These figures describe the release 84d74fa.** The ordering engine, the path of a block and the default certificates have
all changed since, so take them only as a guide to sizing.

| setting | deals a second | result at 84d74fa |
| --- | --- | --- |
| 100 million records on `title`, on one 32-core machine (`tools/large-state.sh`) | 16,000 | p50 276 ms, p99 695 ms |
| CometBFT in place of Simplex, on that machine (`calltree bench --engine comet`) | 3,000 | p99 177 ms against 141 ms, and a fifth more CPU |

`git show 84d74fa:docs/performance.md` has their commands, and that release's figures for partitions, rotation, lying validators, the Go SDK
and the command line. Benchmarking says how to run those workloads on today's code.
