# Hot balances and fought-over records

All runs are at 3,000 deals a second, on 16 cores of a 32-core AMD EPYC with another run on the other 16, and passed
`check.py`. Each was run once. The 16-core rows of `docs/performance.md` are from 3234b5b, but for `slowest`, `hot-account`,
`hot-dry`, `contention`, `rotate-all` and the signature checks, which are from 8b34712. Its † rows are from 687bcf4,
and the ten-minute partition from b985b37.

## Reservations against an exclusive lock

With 400 ms between ledgers, a loan holds its share of the pool `main` for over 2 s, and 600 deals a second want the pool.
`paths/exclusive-pool.patch` has the pool's contract lock one record for each pool first, as the earlier systems would.

| the pool | loans that commit | their p50 |
| --- | --- | --- |
| under an exclusive lock (8b34712, 30 s) | 10 of 14,125 were not refused | no end |
| with reservations (3234b5b, 60 s) | 27,778 of 27,778 | 4.9 s |
| the same, spread over ten pools | 27,778 of 27,778 | 4.7 s |

## Wound-wait against wait-die

`paths/wait-die.patch` keeps the same wait, 250 ms and two round trips, and then has the younger waiter give up, where
the product has the older waiter ask for the younger holder's abort.

| traffic | | wound-wait | wait-die |
| --- | --- | --- | --- |
| `brawls`: a dozen calls at once on a cargo, in opposite lock orders | refused; slowest deal | 0; 2.0 s | 0; 2.7 s |
| | inspections' p50 and slowest | 360 ms; 1.4 s | 955 ms; 2.7 s |
| `hot-row`: a writer of the row that every deal reads | refused; p99 | 0; 861 ms | 0; 844 ms |
| `contention`: about three times what the locks can serve | refused, of 91,974; p99 | 336; 9.7 s | 57; 3.7 s |

Wound-wait stays. When a fight can end, it ends sooner, and nobody who is merely queued behind a slow holder is aborted.
Wait-die did better where a record was asked for more than it could ever serve, probably because waiters that die go and
back off, which thins the queue; under wound-wait the queue only grows, until its calls meet their deadlines.

`contention` was written first and was meant as the test that all fights end. That was a wrong guess about its load: ten
calls a second on a lock that is held for a third of a second cannot all end in time. It stays as the overloaded case.

## A queue that is too long

Such a queue ends by [committing nothing](bugs/hot-record-commits-fall-to-zero.md). Each line of waiters now measures its own pace, and a tree that would not be served in time does not join.

| option | verdict |
| --- | --- |
| End any wait at half of the tree's time | it keeps the rate, but every refusal takes 5 s, during which the tree holds its other locks and a place at its root |
| Serve the youngest first in a long queue | wound-wait needs the order of age |
| Cap a queue's length | no number suits both a record that is held for 20 ms and one that is held for 2 s |
| Multiply the writers ahead by the time of a hold | deals that read and then write wait as readers, and were not counted |
| One pace for all of a key's waiters | a thousand readers behind one slow writer would be taken for a thousand turns |
| A pace for each mode's line | chosen. It is three numbers in a checkpoint |

A refused call loses its age, since its retry would otherwise jump the queue and wound the holder. A first version counted the age from the refusal, as after a wait for funds. Retries then entered in the middle, and filled the room that was meant for other members. Under overload, admission is thus a matter of chance among one member's calls. Between members it is not: the more of a line a
member has, the shorter the line that it may join.

With ten times its rate offered for 30 s, and retries on top, a record kept 10.4 of its 10.5 deals a second in one run of `tools/faults/hot-state.sh` on 32 shared cores. On four cores, which also ran the clients, it kept 90, 83, 106 and 88%.

## The slow run's tail

| commit | machine | p50 | p99 | refused |
| --- | --- | --- | --- | --- |
| 4f16630, 20 s: cold links | shared, overloaded | 9.7 s | no end | 36% |
| a62256a, 20 s: standing links | shared | 3.1 s | 5.0 s | 1 deal |
| 8b34712, 60 s | 16 cores | 5.7 s | no end | 2.7% |
| 48b8c23, 40 s | 10 shared cores | 3.3 s | 10.1 s | 0 |
| 3234b5b, 60 s: ages in starting order, and later throttle changes | 16 cores | 5.1 s | 10.2 s | 5 deals |
| ca87f92, 40 s: the limit on calls cuts later, and rests at 8,192 | 22 shared cores | 3.3 s | 5.4 s | 0 |

The target is a p99 of 8 s. A tariff change makes its country's deals wait about as long as a deal takes, so the tail is
near twice the median. We suspected the relay's slow path, which never rests when acknowledgements take over 200 ms, of
the 5 s median. It went away without touching that. Slow links keep about 4,000 sales in flight, which was just where the
limit on calls rested.
