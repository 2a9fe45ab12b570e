# The independent check of the release

A model that wrote none of the system ran [`tools/promises`](independent-check.md) with fresh seeds, at 40 calls a second. Three runs
shared twelve cores of a crowded machine, so nothing here is a figure for speed. No run showed a wrong answer, but nine failed.

| commit | seed | runs | verdict |
| --- | --- | --- | --- |
| b1b80ec8 | 78712 | `--together` on both engines, and all 20 scenarios | No violation, except in 16 and 17 |
| b1b80ec8 | 130377 | `--deals 10000 --rate 100 --only 1`, on 32 cores | No violation in 1,400,171 receipts. Of 200,000 deals in 21 s, 135,828 committed, and nearly all the rest were refused as `overloaded` |
| 86606e0a | 232513 | `--together`, and scenarios 1, 9, 13, 16 and 17 | No violation |
| 86606e0a | 232513 | scenarios 4, 5, 8 and 11 | Failed. Scenario 19 was stopped to free the cores |
| 2141086c | 322564 | `--together` on both engines | No violation |
| 2141086c | 232513 | scenarios 4, 5, 8 and 11 again, all at once | No violation in 8. In the others a command of the driver failed, so they were not judged |

## The runs that failed

The first six met load averages of 400 to 620 on 32 cores, and the last three about 400. Scenarios 4, 5 and 11 passed only on b1b80ec8.

- Scenario 16 ran out of time and was not judged. In 17, one call that had to commit missed its deadline. With the same seed at a
  load average of about 210, each passed on its one further run.
- In 5, 8 and 11, a command of the driver failed (`rotate`, `shrink` and `recover`), so they were not judged.
- Scenario 4 had 1,343 violations. The driver gave up on 786 calls, and no client heard of 47 commits, which the judge then took
  for uncommitted. With those 47 filled in from the ledgers' history, the state, reads, books, feeds, timers and privacy were all
  right. What remained were unanswered or late requests, six drafts that were not found in an inbox while listings timed out, and
  the 47 missing receipts.

## Trials as a user

| feature | troubles | result |
| --- | --- | --- |
| Checked upgrades | two liars and a rotation; a ledger down; no quorum | Each break was named or listed as not checked. A liar's invention was marked as its word alone |
| Timers after a cut | a restart with a wiped seat; a release while the other ledger was down, and another restart | None fired while held, and the released one fired once |
| Spending outside funds twice | a connector and a leader killed | None committed, and the books were right. All 40 were rejected in one run. In another, at a load average of 600, two were still refused as `conflict` after 60 s |
| A port through refounding | an open confirm; a restart; a late ledger | The confirm was booked once, the port resumed, and an old id did not run again |
| `ctx.ask` and `batch --booked` | a connector and a leader killed | 100 of 100 were booked, and running the file again paid nothing |

## Changed checks

| change | second reading |
| --- | --- |
| The judge's move to `serial` (4971cd59, aea73fcd) | As strict or stricter. It now shares its model of deals with the benchmark's audit |
| The client's tests (314880b7, bc5703e0) | The first gave up real sockets. The second restored them, and added cases |
| Tenure in the simulator (44438da0, ae2c5880) | Narrow excuses, for newcomers and seats that change hands |
| `awaitsLateStarter` (8833f3f2) | **Weaker than its comment.** It takes any founder's word that it abstains, at any time, even with no liar. Limited to a first abstention beside a liar, it still excuses seeds 325 (delegates) and 7201239 (sizes), but not 7100553 (across a switch), whose cause was not found. It has [since been removed](restoring-the-check-of-tenure.md) |

## Not judged by these runs

Checked upgrades; timers, ports, changes and delegates across a cut; refounding; a real database or chain; lying witnesses; the mirror;
repeating timers; a leap of all clocks; a wholly faulty ledger; the order in which branches arrive; ledgers of over ten seats; and the
loss of unsynced writes.
