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

`GOMAXPROCS` is left to the runtime. One thread saves four points of CPU, but showed no gain in latency, and a sync or a long execution then
holds up the votes. It would also have to change with the load, since a validator cannot know whether it has the machine to itself.
