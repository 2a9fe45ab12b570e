# Workloads of sick machines, broken links and bursts

## The problem

The main job's targets are for machines that are half broken, and the benchmark could make only clean faults. The figures that set those targets
came from a driver outside the project, so nobody could repeat them, or tell which part of the system owned the seconds.

## Choices

- **A workload names its time of trouble,** in one line of its file. The report had a row between each two faults, which for a flapping site is
  dozens of rows and none of the targets' figures, and a burst has no fault at all.
- **A sick machine is stopped by the clock.** Each validator's throttle keeps to the moment at which it began, so the six of one machine stop
  together and two machines do not. Sleeping for 10 ms twice would have let them drift apart, and stretched the stops on a busy driver.
- **In virtual time, sickness only puts off a machine's events.** As a pause it would also have dropped requests, and could have kept a link from
  ever being dialled, since the fleet dials every 100 ms and that is five periods.
- **Packet loss is a model in the proxy,** shared with the fleet. Real loss needs root, and the proxy ends each connection on loopback, where a
  packet is sent again in no time. The model has TCP's waits, and no shrinking window. The kernel's counts stay at zero, so the workload also
  tests a leader that cannot know that it is lossy.
- **Cut links are one fault with a list.** A thousand partitions would each have been tried for every write.

## Where the seconds went at 73a5430f

One run of 24 s each, on one 32-core AMD EPYC machine with 40 clients, at 10,000 deals a second unless the row says otherwise. The trouble is the
middle 12 s. Every audit passed. Validators used 16 to 20 cores, and the driver with its proxy 3 to 4. Times are in ms. The last four columns
are the means of cash's leader, from second 12 to 18.

| workload | p99 before | p99 in it | worst second | refused in it | wait | order | execute | certify |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `calm` | refusals | refusals | refusals | 27,002 | 20 | 35 | 13 | 22 |
| `flap:frankfurt` | 1,897 | 1,780 | 2,063 | 0 | 21 | 101 | 18 | 23 |
| `sick-loss:london` | 1,676 | 2,436 | 4,099 | 0 | 26 | 113 | 16 | 198 |
| `sick-flap:frankfurt` | 2,582 | 3,114 | 6,665 | 0 | 46 | 80 | 31 | 214 |
| `ailing` | 1,052 | 1,448 | 1,529 | 0 | 26 | 55 | 26 | 39 |
| `longer-trip` | 1,144 | 1,490 | 2,198 | 0 | 22 | 105 | 20 | 24 |
| `lossy-leader` | 1,533 | 3,250 | 4,704 | 0 | 37 | 318 | 32 | 58 |
| `cut-links`, at 3,000 | 779 | 810 | 847 | 0 | 15 | 40 | 5 | 8 |
| `half-cores` | 1,598 | 2,718 | 3,090 | 0 | 79 | 56 | 75 | 65 |
| `jump`, to 20,000 | 897 | refusals | refusals | 59,092 | 46 | 60 | 56 | 40 |
| `swamp-once`, to 50,000 | 942 | refusals | refusals | 467,322 | 21 | 32 | 13 | 16 |

"Before" includes the deals that were still under way when the trouble began.

- **The run with no fault was among the worst.** Its first second had a p99 of 2 s, `title` began to shed, and it went on until the load ended, at
  7,137 a second. The slowest deals waited 9.2 s to enter and then ran in 0.3 s. The other runs began alike and did not tip over.
- **The jump was refused by `title` alone,** and the other members' p99 was 9.2 s.
- **With a site away and two machines sick, certifying took the longest:** about 200 ms, against 23 with the site away alone.
- **A lossy leader made ordering nine times slower.**
- Of the faults, only `cut-links`, `ailing` and `lossy-leader` were under 1 s again in the 6 s that were left. The healthy p99 was itself about 1 s.
- `swamp-once` carried 6,977 a second, 98% of them within 1 s, and was normal 2 s afterwards.

## Again at 8cf771de

That has detours, steady seats and quieter blocks, and still the old shedding. The method and the seeds are the same. Four of six runs (`calm`,
`flap`, `sick-loss` and `sick-flap`) gave no figures: their host kept the machine's cores waiting for 400 to 990 s in all, and they were ended
after 56 s. The other two passed their audits, and refused nothing.

| workload | p99 before | p99 in it | worst second | wait | order | execute | certify |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `longer-trip` | 1,228 | 1,534 | 1,652 | 25 | 113 | 21 | 13 |
| `lossy-leader` | 1,514 | 2,569 | 2,784 | 42 | 81 | 38 | 25 |

The lossy leader now goes, but only after about 5.5 s, and its worst second is in that time. The target is 2,000. Neither run had stayed under
1 s by the time the load ended, 6 s after the trouble.
