# Changes, mirrors, delegates and timers through each fault

Each feature had met some faults on real processes, and none had met all. Nothing took a record's history through any, or timers or a mirror through pruning. A mirror had crossed one cut, of a root, with three deals.

`tools/faults/back-office.sh` now runs all four together, on two ledgers of seven. A delegate and 400 timers make deals, a member follows the changes from its cursor, and three members mirror them.
Afterwards the changes must lead to the exported state, each mirror must equal it with every posting once, a counter's versions must have no gap, and each deal must be on both ledgers or be named as split.

Each fault passed in one run, on Simplex and a shared machine. None showed a bug.

| fault | what happens | deals |
| --- | --- | --- |
| `liars` | two seats equivocate, forge, replay and then mislead, also while the checks read | 840 |
| `rotation` | five rotations on one ledger, and one on the other | 660 |
| `catch-up` | two seats are wiped, and are then needed for the quorum | 700 |
| `removal` | the member who set the timers is removed. Its mirror stops, and it and its delegate can read nothing | 580 |
| `pruning` | the timers' setting is pruned before they end. A stopped mirror says `pruned`, and is right with `--skip-pruned` | 880 |
| `root-cut` | the root loses about five seconds under load | 680, with 156 split |
| `participant-cut` | the other ledger does | 600, with 132 split |

`tools/faults/timers.sh`, `delegates.sh`, `restore-revives-delegate.sh` and `FAULTS=1 tools/mirror.sh 30 60 auditor inst01` each passed once more.
The gateway, the TypeScript SDK, observers and CometBFT were not taken through these faults.

## Times

`tools/time-back-office.sh` gave these medians of three, in seconds. It ran on four cores of a crowded machine, so they only compare the interfaces.

| what | sizes | command line | gateway | TypeScript |
| --- | --- | --- | --- | --- |
| changes | 100 and 100,000 deals | 0.09, 3.2 | 0.31, 6.4 | 0.26, 4.3 |
| history | 1 and 1,000 versions | 0.09, 0.88 | 0.34, 1.1 | 0.08, 0.99 |
| timers | 100 and 100,000 | 0.08, 4.1 | 0.07, 3.7 | 0.07, 3.9 |
| delegates | 1 and 100 | 0.07, 0.15 | 0.07, 0.07 | 0.07, 0.07 |
| `mirror --once` | 100 and 100,000 deals | 0.47, 2.8 | | |

The worst gap is the gateway's changes. Its default page has 1,000 deals, and each request begins with an ordered query. That was left as it is, since a program can ask for 10,000, or for the stream.
