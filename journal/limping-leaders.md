# When a leader must go

## The problem

At 397c831 [a leader that limped](bugs/limping-leader-stays.md) kept the lead, and so did [liars that lived on an excuse](bugs/liars-slow-their-ledger.md).

## A leader that limps

| option | why not, or why |
| --- | --- |
| A smaller allowance in the followers' judge | Not built. With one client they do not know when a block was due, and they cannot name a cause |
| A fixed limit on a leader's own syncs and stalls | Not built. If all disks are slow, every leader goes in turn |
| **Each seat measures itself, and compares that with the median** | Chosen. It names the cause, works under any load, and tells which seats to pass over |

A cut link counts as a handicap too, and is not a rule of its own. A faulty ledger could otherwise answer only one seat's pings, and so choose its peer's leader.
The kernel's figure for waits for a core does not show a process that is stopped, so a validator times one of its own timers after each block instead.

### On real processes

These are single runs of the named workloads at 6,000 deals a second, on a shared machine. The figures are the p99 of each second, in ms.

| workload | before the fault | at its worst | from 5 s after it |
| --- | --- | --- | --- |
| `slow-disk-leader` | 420 to 600 | 720 | 360 to 420, and 1,020 in the run's last second |
| `throttled-leader` | 280 to 350 | 1,000 | 670, 720, and then 300 to 390 |
| `severed-leader` | 500 to 610 | 5,420 | 740, and then 400 to 570 |
| `severed-leader`, in a shorter run | 430 to 620 | 10,630 | 2,880 to 4,270, until the run ended 5 s later |

The severed leader went after 2.1 s in the longer run. That is later than ledgers suspect each other, so we take the worst seconds to be refusals and their retries. We did not find out why the shorter run
stayed slow. To go sooner, a leader would have to judge by pings that are only 0.4 s old, and might then resign whenever a peer stalls. We did not try it.

The fault scripts for a slow disk and a throttled leader each passed their one run. The one for a leader that is cut off failed its first, while a benchmark starved its cores: calls timed out, and seat 0
led at the end. Its logs were not kept, and later runs did not repeat that.

## Bounded terms in the place of the judge

A simpler design has no debts, no count of padded blocks and no handicaps. Each leader hands over after a fixed time, and followers complain only of a forgery, a broken link or an overdue input.
[The patch](paths/bounded-terms.patch) builds it. The table has the p50 and p99 of a call's wait for its block, in ms, from 5 s to a minute after the fault. Each is one seed of whole validators in virtual time.

| | the judge | terms of 4 s | terms of 20 s |
| --- | --- | --- | --- |
| no fault | 10, 18 | 10, 18 | 10, 18 |
| bursts | 10, 18 | 9, 18 | 10, 18 |
| seats 8 ms apart | 40, 51 | 40, 51 | 41, 51 |
| the first two seats dawdle | 10, 135 | 15, 149 | 69, 148 |
| seat 0 has syncs of 50 ms | 10, 18 | 10, 18 | 12, 151 |
| seat 0 runs for a seventh of the time | 8, 171 | 11, 167 | 38, 182 |

A planned change is so cheap that 18 in a minute do not show in p99, and the judge made none without a fault. But terms alone cannot tell a bad leader from a good one, so a bad one serves its whole term
each time, and no operator hears of a cause. We kept the judge, and took one idea from the other design: since a wrong change is cheap, [no excuse lasts for ever](bugs/liars-slow-their-ledger.md#the-fix).

The judge's p99 with dawdlers is high because seat 0 gets the lead back while its waits are still short. With the throttled seat there was one change, so that p99 is not the leader's.
We suppose that it is of the calls which the simulator's clients hand to that seat.

The doublings used to be reset whenever seat 0 got the lead back. Now that the lead goes round only the seats that are well placed, that would have let changes go on for ever. A term without debt resets them instead.

## The rules in detail, as of 0.7.0

### A limping leader

Each validator also measures how long it would hold a block up if it led, and tells the others. If for 2 s that is well over twice the
median, it hands the lead over and declines it for at least 30 s. Its log and `calltree health` then name the cause, such as a slow disk,
too little CPU, links that lose packets, or no link to another ledger. Only a minority can limp, so a trouble that all the seats share
changes no leader. A leader goes by the losses that it sees itself, so it may stay if only its followers see them. `health` then names it.
