# Seats that come and go, starve, or lose packets

## The problem

At 10,000 deals a second over four sites, a site that flapped gave a p99 of 8.5 s, and 20 s with a sick machine. On seven machines with London lost and two of them sick, a third of the deals were refused.

## Where the time went

In virtual time at 30 deals a second, no trouble cost more than its wires. These are single runs, just before the changes below.

| workload | the worst second's p99 | what it showed |
| --- | --- | --- |
| `sick-loss:frankfurt` | 981 ms | One change of leader, and then the ocean's round trip |
| `flap:frankfurt`, `sick-flap:frankfurt` | 999 and 1,104 ms | The same. No later absence changed a leader |
| `longer-trips` | 1,223 ms | No change of leader |
| `lossy-leader` | 1,282 ms | The followers' judge deposed the leader after 3.8 s |

So we were wrong to suspect the election. The seconds come from load: from backlogs, shedding, and seats that are short of CPU. The logs of the seven machines showed the engine's part in that.

- `cash` was led from a sick machine, whose blocks took 126 ms to execute where the others' took 29 to 68. It did not limp, because the bar rose with the gap and the round trip. A seat that every quorum needs sets the gap, so it excused itself.
- A seat that was back counted for the round trip at once, so every wait shrank, and was too short again when it next went. Only a planned change passed it over, and only for 2 s.
- `cash` and `title` stayed on one host, because a first seat had started late. That counted as a fault, and faults put off the spreading of leaders for 30 s.

## What changed

| change | by itself, in the test that pins it |
| --- | --- |
| A seat that has lapsed is not steady for 2 s, and twice as long after each relapse. It neither leads nor counts for the round trip (`replica/steady.go`) | While Frankfurt flaps, the round trip stays at the ocean's, where it fell to 17 ms at each return. A leader that crashes then is followed by a steady seat. A lossy first seat was given the lead back within 10 s, and now is not |
| The bar for limping goes by the median seat's gap, and not by the round trip. A wait to run counts eight times for each block, where it was four | Not measured by itself |
| Lost packets and late pings are a handicap | A leader that loses 10% hands over within 4 s, says why, and stays away |
| [A slow disk is remembered between its syncs](bugs/slow-first-seat-gets-lead-back.md) | 25 changes of leader in three minutes, and now none |
| A new ledger is ready only once its leader is well placed, and a late founder is no fault | The lead leaves Virginia after 1.6 s, which is now before any load |

## On real processes

These are single runs of 24 s at 10,000 deals a second on one 32-core machine, and give p99 during the trouble and in its worst second, in ms. The two commits ran on different machines, and differ
in much more than the changes above, so the table shows where we stand and not what each change gained. Every audit passed.

| workload | 73a5430f | 44696811 | changes of leader in the trouble |
| --- | --- | --- | --- |
| `flap:frankfurt` | 1,780, 2,063 | 1,769, 1,941 | one for each ledger that was led from there |
| `longer-trip` | 1,490, 2,198 | 1,234, 1,294 | none |
| `lossy-leader` | 3,250, 4,704 | 2,436, 3,003 | one, after 5 s, where there was none |
| `lossy-leader` again | | 40,753 refused | the same. That run started slowly, and was refusing calls that were due before its fault |
| `sick-loss:london` | 2,436, 4,099 | 9,285, with 701 refused | one for each ledger that was led from there |
| `sick-flap:frankfurt` | 3,114, 6,665 | 5,221, with 147 refused | the same |

The last two rows are worse, and we did not find out why. Their leaders stayed put and did not limp. `cash` waited 170 to 230 ms for each certificate, which needed both sick seats.

A lossy leader goes too late for a worst second of 2 s. Its handicap must show for 2 s, and the proxy's losses reach it only through pings, whose least time rises with them.

With real losses from a firewall rule on the leader's own machine, the leader stayed for the whole 75 s of one run, with a p90 of 484 ms against 193. Its followers' kernels counted 8 to 10% towards it,
and `health` named it. Its own counted at most 2%, we suppose because a packet that is dropped before it leaves is not counted as sent again. Followers can see when only their link to the
leader is lossy. [They now tell the leader](lossy-leaders.md), which also ends the case above sooner.

## What we left apart

The first rule replaced the one for a seat that is just back. The rest after a removal stays apart from it. A rest doubles up to an hour and is forgiven slowly, which suits a seat that
may have lied. A hiccup of 100 ms is common on a busy machine, and would soon have had every seat resting.

We did not let a leader conclude that it is the unsteady one when it finds most seats unsteady. In an overload every leader would, and each change comes when it costs most.
