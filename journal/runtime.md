# The Go runtime and the scheduler

## The problem

A consortium took 35,000 to 50,000 page faults a second. `GOGC=400`, which spared small heaps constant collection, let a heavy
neighbour take a validator to 1.1 GB. Validators needed `chrt` to share a machine well.

All figures are single runs of 42 validators on 4 cores of a very busy machine, unless they say otherwise. Shares of a profile were
steadier there than times were.

## The collector

No one ratio suits both sizes of heap. After each collection the ratio is now set so that the heap may grow by 64 MiB or by half,
whichever is more. Within a cgroup the runtime also aims for 60% of the limit, which leaves room for Pebble's cache outside the heap.

| peak resident MB of one validator; two ledgers, and one member's legal but heavy use | `GOGC=400` | now |
| --- | --- | --- |
| 2,000 calls with 64 KiB of arguments | 458 | 241 |
| 50 calls of 4,096 writes | 510 | 228 |
| 50 scans of 1,000 large records | 509 | 312 |
| 3,000 reads of one large record | not run | 254 |

The cases ran one after another on one network, with no cgroup. The 1.1 GB was seen on more cores. The live heap was at most 88 MB, and most of that
was the store's writes since the last checkpoint. At an ordinary load collections fell from 7 a second in the whole consortium to between 2 and 4, for
30 to 40 MiB more in each validator, and marking takes 0.6% of the CPU.

A ballast would give the same floor with no callback, but it counts against the memory limit and shows in every profile.

## Page faults

We took these for a steady cost, but nearly all are the first touch of a growing heap. With the floor, a run at 500 deals a second
took 36,000 a second at its tenth second, and one at 300 took 3,900 at its twenty-fifth. Even while the heaps grow they are under 3% of the CPU.

Asking for huge pages for the first 256 MiB of heap cut the early faults to 3,700 a second, but kernel time for a block rose from 7.5 ms to
between 12 and 15, perhaps because the host must then supply every page of each. It was not kept.

## The scheduler

| timer slack | `GOMAXPROCS` | the runtime's monitor | its scheduler | all system calls | p50, ms |
| --- | --- | --- | --- | --- | --- |
| 50 µs, the default | 2 | 9.5% | 9.3% | 29.3% | 481 |
| 300 µs | 2 | 5.6% | 9.8% | 27.9% | 576 |
| 2 ms | 2 | 3.6% | 9.9% | 26.2% | 527 |
| 300 µs | 1 | 5.3% | 5.9% | 23.4% | 561 |
| 2 ms | 1 | 3.7% | 5.6% | 22.7% | 558 |

A validator now makes its own threads batch tasks. It cannot change the timer slack of threads that it already has without a privilege,
and the monitor starts before `main`. So the systemd unit, `tools/consortium.sh` and the devnet set that, to 1 ms, which is how
coarse the timers of an idle Go process are anyway. Executing the program again with the slack set would repeat whatever an operator's own `main` does first.

`GOMAXPROCS` was left to the runtime. One thread saves four points of CPU, but showed no gain in latency, and a sync or a long execution then
holds up the votes. It would also have to change with the load, since a validator cannot know whether it has the machine to itself.

## One thread until it is busy

We later reversed both of those choices. In `four-sites` at 300 deals a second with a gap of 40 ms, the scheduler, its monitor and the growth of
new stacks took 12.6% of the validators' CPU time, and the monitor had half of all turns on a core.

The figures are from twins, as in [the cost of a block](cost-of-a-block.md), on eight cores of a very busy 32-core machine, with `GOMAXPROCS=2`.
Up to four variants shared one run of 8 or 10 s. A fit took out the effects of a follower's ledger and of its site, and left an error of 1.2 to 2.5 points.

| change | a follower's CPU time for a block | kept |
| --- | --- | --- |
| one thread for Go code | 7.5% less, and 32 turns instead of 43 | while the process needs under a third of a core |
| with that, a slack of 8 ms for the monitor alone | 6% less, and 17 turns instead of 31 | with 4 ms |
| those two as they were kept | 8% less, and 22 turns instead of 44 | |
| a new goroutine's stack grows in one step | 0.4% less, within the error. Growing stacks fell from 1.3% of a profile to between 0.6% and 1% | yes |
| huge pages for the program's own code | 1.3% less, within the error | no: each process then shows 59 MB more |
| huge pages for the first 64 MiB of the heap | 1.9% less, within the error | no |
| periodic chores share their wake-ups, at 5 deals a second | 2% more, within the error, and 5% fewer turns | no: [the patch](paths/shared-beats.patch) |

The validator reads its own CPU time four times a second, so it need not know whether it has the machine to itself. On one thread, a sync holds up
other goroutines until it ends or the monitor has looked twice, which is about 8 ms at worst. The next table shows no cost of that, but its disk was quick.

A vote would also wait behind a long block, for up to 14 ms, and the lighter ledgers have such blocks at 10,000 deals a second. So a validator also counts as busy while
blocks of 4 ms or more take a twentieth of its time. That rule is from reasoning, and came after the runs below.

A thread may set its own slack without a privilege, so the monitor is sent a signal whose handler does that. The monitor is the first thread
that the runtime starts, and a test checks that against the system call in which it sleeps.

We missed that the monitor starts threads too, whenever it replaces one that is blocked in a sync, and that those inherit its slack. In a devnet, two to
seven of each validator's eleven or so threads had it, so a timer or one of the scheduler's own short sleeps could end 4 ms late. A validator now counts its threads
when it reads its CPU time, and signals them all if the count has changed. In the same devnet only the monitor then had that slack. The figures here were taken before that.

These are three alternating runs of 6 or 8 s of the standard mix on a 32-core machine, before and after these changes. The second commit also had the
first two small changes of [the cost of a block](cost-of-a-block.md#a-second-pass). The host was disturbed in the first two pairs.

| | before | after |
| --- | --- | --- |
| 100 a second: cores | 14.6, 15.3, 12.3 | 11.9, 12.9, 12.0 |
| p50, in ms | 160, 142, 135 | 160, 152, 134 |
| 3,000 a second: p99 | 296, 428, 227 | 267, 274, 216 |
| the same on six cores | 5,916, 4,986, 1,288 | 2,034, 2,220, 1,322 |

### One step for a burst of messages

The engine already takes everything in its inbox at each step. We also tried letting each message for the block path only leave its input, with one step
after all the readers that were ready had run, and letting the engine yield before its step. That gave 1.8% less, within the error. Messages from different
sites seldom come together, and the steps that it can save are only 2.5% of a profile.

It also deadlocked a leader. A client's request steps the block path while it holds the API's lock, and that step then found another message's
delivery to report to the API. So whoever gives the block path an input must also take its output. The change was not kept.
