# Moving unreleased rules into format 8

The work that followed 356aa418 was written while format 7 was still open, so it changed that format freely. Format 7 was then released at
356aa418, without that work. Its history was lost too, so it came back as one commit, f8f3e02b.

## How the changes were found

| way | what it found |
| --- | --- |
| Reading the difference in `internal/protocol/rule` | Four named rules, which only needed a new number |
| Reading the difference in `internal/ledger` | A change to the queue for locks, and the ports' repairs, which had no rule |
| Reading what validators send each other | Three fields, each of which makes 356aa418 drop a whole message. Detours, which were sent to any binary that knew format 7. Quiet routes of votes, whose comment said that no earlier release meets them |
| Replaying 11,000 logs of 356aa418 | 14 logs that differed, all in the ports' repairs |
| Opening folders of 356aa418 with a cut, a port, timers and delegates | One more header that differed after the cut |
| A tester with both binaries | The trace of a delegate's call, which had gained two parts, and the mirror's tables |

Reading alone had missed the last row. My first guess, that the named rules were all, was wrong by about half.

## The test data

`internal/ledger/testdata/released/format7.tar.zst` has about 900 of those logs, in 5.6 MB. Keeping each log that reaches a new statement
gave 1,964 logs and 17 MB when four processes chose them side by side, and 838 and 3.5 MB when one chose among those under 100 KB. A sample
of the simulators' logs is added, since a rule can change without reaching a new statement.

At first no log of the simulator could be replayed even by 356aa418, since its contract had gained two operations. The recorder now maps
those. About 700 of 1,100 logs of the search of cuts still cannot, and are left out. The search's timers are not recorded, so timers are
covered only by the ledger's own tests and by the folders.

## Which format a devnet begins in

With `--from`, a devnet began in the format before the newest. Every script that gives it b4049aa6 would then have failed. Naming the format
in each script was one option. The devnet instead asks the earlier binary, which keeps users' commands working.

## One log that does not replay

In one of the 11,369 logs a quorum approves a switch to format 8, which 356aa418 refuses as unknown and this release enacts. Every release
has that difference from the one before. `approve` prevents it, since it checks that the approver's own validator knows the format.

## What the whole costs

`calltree bench --name four-sites --rate 10000 --duration 30s`, alternately with 356aa418 on a 32-core machine that ran nothing else. No run
refused a deal, and every audit passed. The candidates have the unreleased speed work too, so the fixes' own cost is not measured apart.

| candidate | its p99, ms | 356aa418's p99, ms | its CPU seconds | 356aa418's |
| --- | --- | --- | --- | --- |
| f0df94b7 | 1,329, 1,021, 1,313 | 1,466, 1,170, 926 | 814, 827, 826 | 880, 856, 851 |
| aa6bab16 | 857, 971, 1,004 | 1,486, 1,071, 902 | 821, 839, 837 | 883, 886, 878 |

The two medians of p99 are 1.12 and 0.91 times 356aa418's, and both lie within its range. The CPU is 4 to 5% less.
