# Found by liars and fault runs

| what went wrong | how it was found | the fix |
| --- | --- | --- |
| A size limit was taken for a memory limit. 8 MiB of empty deliveries in a payload made each validator allocate 741 MiB. Headers, leaves and uncertified batches had the same fault | writing the `garbage` liar, then measured | `internal/protocol/untrusted` counts a message's parts before it is decoded |
| A carrier could pad a good delivery, with unknown fields or overlong digests, until no block could take it. The honest copies would then have been dropped as repeats | reading the relay as a liar would; now a test | unknown fields are dropped, and digests must be 32 bytes |
| The dialler shook hands while its socket was corked, so no link came up | the first mesh test | shake hands first |
| The relay panicked when a stream's held handovers were executed in parts | a test of 21 missed rotations | the inbox drops only those that were executed |
| The `lie` runs hardly tested a lying leader, because restarting a leader as a liar moves the lead to someone else | reading the workload | the `lying-leaders` workload |
| A leader that put bad signatures and certificates in every block gained nothing by them, but kept the lead for as long as it lied, while everyone else paid to find them out | `lying-leaders:forge` | validators complain of such a block, and the leader goes within about a second. That run's p99 was 11.1 s before and 7.9 s after, on an overloaded machine, and the rest was [the liars' own CPU use](../bad-leaders.md) |
| Links to other ledgers were dialled on demand, which on slow links took longer than suspicion | the `slow` run | links stand ready; see [mesh.md](../mesh.md) |

## Three wrong clocks, never at the same time

The 10-minute `random` run with seed 9 failed: `pool` rejected 45,797 good calls as `expired`. The ledger kept each seat's highest
reading, not its latest. Seat 3 had been an hour ahead for under 5 s and was put right. Ninety seconds later one skewed clock and one
liar made three, and the ledger's time leapt an hour, for good. No test had caught it because each kept the same two seats faulty.
A seat's reading now replaces its last, and `TestAClockThatWasPutRightIsNoLongerAFault` fails without that.

One way remains. A signed reading never lapses, so a lying leader that kept seat 3's could put it in a block, beside its own
and an accomplice's. Closing that needs readings that name a recent height.

## Checking the checks

To see that the power-loss run can fail, it was repeated with the block log's sync
removed. Each ledger then lost 24 to 110 MB, deals stopped at the first cut, and the run never finished. To see that a
rollback is noticed, all seven validators of `cash` were rewound by 7 s under load. All seven stopped, naming the peer that had
seen the lost blocks.

## Runs that missed the 99.9% mark

`two-down` refused 1.8% as `overloaded` at a load average of 250 on 32 cores, and nothing in two later runs at 76 and 151. On CometBFT,
`lying-leaders:censor` refused 0.3% at 175, and nothing in a later run at 133. The CometBFT run's p50 was already 2.5 s before its first
liar began. No quiet machine was to be had for these runs.
