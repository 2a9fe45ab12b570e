# A cheaper deal, once more

This follows [waiting-for-memory.md](waiting-for-memory.md). With a site lost, a sick seat's one executing thread for `cash` sets the pace
([where the time goes](where-the-time-goes.md)), so that thread's CPU time is the measure here. **A deal on `cash` now takes it about 5% less, and one on
`title` about 3%, so the distance to the floor is nearly what it was.**

## How each change was measured

The standard mix was recorded at 10,000 deals a second, with blocks 40, 100 or 200 ms apart, and replayed on one thread. The variants ran at the same
time on the same three cores of a very busy machine, so that they suffered alike. A temporary patch read the executing thread's own CPU clock round each block.
Twins of one build differed by up to 3.6%. Each figure is from one such run, and is the mean of up to two twins.

| change, each by itself | the thread of `cash` | of `title` | objects for a deal, on `cash` and `title` |
| --- | --- | --- | --- |
| events and balances take the plain way of JSON | 4.7%, 3.7% and 2.0% less | 2.9% and 0.8% less | 2.1 and 1.1 fewer |
| leaves are encoded side by side in memory, a waiting call's copies share an allocation, and a proof is copied once | 3.1% and 1.6% less | the same, and 1.7% less | 5.0 and 3.4 fewer |
| huge pages, over 450,000 deals. **Not kept** | 5.4% and 7.7% less | 2.5% less | |

The second is at the edge of the 2% that a change must gain.

## Huge pages

Five earlier entries found little or nothing in them. But in a sick seat's profile, prefetch instructions alone took 14% of the thread, and a prefetch that
stalls is usually waiting for the page tables. Collapsing the whole heap after each collection took 11% off the thread, and nothing off the process, because
**each huge page cost 9 ms here**: the virtual machine pays for the first touch of its host's memory. That is paid once, so short runs hide the gain.

| rule | the thread, in a run of 5 s of CPU | |
| --- | --- | --- |
| [everything, after each collection](paths/huge-pages.patch) | 13% and 8% less | fills in memory that the runtime has given back |
| stretches that are seven eighths in use, at once | 9% less | the same, though slowly |
| only stretches that are wholly in use, at once | 7% less | |
| the same, resting between pages | 4% less | [the patch](paths/gathered-huge-pages.patch), on d5d287a1. In the longer runs it reached 83% of the memory, as the looser rule did |

In those longer runs the whole process took 7.7% and 5.8% less for `cash`, and 3% more for `title`. **On a live consortium the gain is too small to be sure of.** These are alternating runs of 28 s of `four-sites` at
10,000 deals a second on one 32-core machine, in which all 42 validators were still paying for their pages. The host was disturbed in the first pair.

| | with huge pages | without |
| --- | --- | --- |
| CPU for a deal, ms | 1.98, 2.00, 1.96 | 1.96, 2.03, 1.99 |
| executing on the leader of `cash`, ms in each second | 364, 351, 347 | 383, 333, 389 |
| p50, ms | 682, 458, 485 | 537, 499, 498 |
| p99, ms | 1,071, 708, 852 | 992, 817, 791 |

They were left out because of when the price falls. Threads wait while a page is gathered, and the replay of `title` on eight threads took 12%, 3% and 15% longer with them.
A heap grows just when the load jumps. Gathering far more slowly might suit a validator that runs for hours, but no run here was long enough to show that, and none was on
separate machines.

## The replay on eight threads

The replay had been 20% to 27% slower by the clock than f2e4e660's. It was not less parallel: both commits try and accept 3.97 inputs for a deal on `cash`, and 3.47 on `title`.
In one profile of each, the step in order was 5% and 8% longer, from the reservations' rivals and the records of commits. We did not find the rest. We suspected
[the monitor's timer slack](runtime.md), which did leak to other threads of a validator, but not in the one replay that we looked at.

| `title`, µs by the clock on eight shared cores, in the order of the runs | wall | CPU |
| --- | --- | --- |
| f2e4e660 | 23.7, 17.9, 16.8 | 57.5, 55.4, 53.7 |
| 49ce0d20 | 28.5, 21.5, 19.0 | 62.5, 60.3, 59.1 |
| with the changes that were kept | 19.4, 18.0, 17.1 | 59.3, 56.2, 59.2 |

That is more than the changes gain on one thread, and most of it was noise. **The replay is still over 10% slower by the clock.** These are
three alternating runs on eight cores of a quiet 32-core machine, with one seed, and with neither commit built by the compiler's profile.

| µs for a deal | f2e4e660 | bc59d041 | ratio of the medians |
| --- | --- | --- | --- |
| `cash`: wall | 14.0, 13.8, 14.1 | 17.9, 15.6, 15.2 | 1.11 |
| CPU | 50.4, 52.1, 51.8 | 53.0, 51.8, 51.0 | 1.00 |
| `title`: wall | 10.6, 9.9, 10.4 | 12.2, 11.5, 11.7 | 1.13 |
| CPU | 45.0, 41.1, 41.9 | 46.3, 46.2, 41.8 | 1.10 |

## What did not pay

| | result |
| --- | --- |
| fetching a call's keys from the store ahead of it | With the true keys known beforehand from an earlier run, the thread took 7% less. A guess from the arguments would cost about that much on another thread, and would fetch keys that a first run does not reach. Not built |
| smaller records | Making a tree's record, a segment and a hold 30% to 47% larger cost 1%, so shrinking them would gain little |
| a larger heap | `GOGC` of 200, 400 and 800 were all within the noise of the validator's own pace, with 200 ms between blocks. At 50 the thread took 8% more |
| fetching the store's bucket at the start of every read, and not its filter | nothing that showed |
| optional pointers to structs in plain JSON | 0.6% of the profile. Not kept, since the library treats a struct of one pointer specially, and a difference would change headers |

What is left is flat. On `cash`, allocating is 10% of the thread, reading the store 10%, fetching trees 8%, encoding messages 3% and unwinding a method that waits 3%.
