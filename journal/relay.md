# Carrying batches between ledgers

## The problem

A deal crosses between ledgers about eight times, so whatever one crossing costs is paid eight times over. Any two
validators on either side may be dead or lying, and that has to cost almost nothing: 90% of the rate and 1.5 times the p99.

## How many carriers

The first plan was one or two source validators pushing each batch to the destination's leader, with a timer to fall back
on. The relay's test world (10 ms blocks, 1 ms links, simulated time, one 1 KB batch at a time, mean of 20) shows what the
timer costs when the dead validators happen to be the carriers:

| carriers | crossing, all alive | bytes sent | crossing, two carriers dead (or the only one) | messages then | bytes then |
| --- | --- | --- | --- | --- | --- |
| 1 | 20 ms | 1,888 | 301 ms | 41 | 14,255 |
| 2 | 20 ms | 3,776 | 301 ms | 40 | 14,543 |
| 3 | 20 ms | 5,665 | 20 ms | 6 | 2,882 |

Three carriers were chosen. Two faults cannot stop all three, so there is no failure detector, no carrier election and no
state to get wrong. The price is two more copies of each batch to one validator, which then sends the batch to six others
in its block anyway. The leader drops the later copies before it hashes or verifies anything.

Not built: every validator pushing to every validator (49 copies), and the destination pulling (a round trip more on every
crossing, and polling while idle).

## Finding the leader

Carriers must know who leads the destination, and only the destination's validators can say. Believing the latest hint
lets one liar attract every push and drop it. A carrier therefore moves only when three seats name the same new leader. All
seats tell the carriers as soon as their leader changes, so this takes one message delay. Until a carrier has three
hints it pushes to all seven.

## Checking before proposing

Execution passes over a bad delivery, so the leader could propose what arrives unchecked and save about 1 ms. It would
then not know which batches its pipelined blocks really hold, and a forging carrier could always get in first. So the leader
checks, with the ledger's own functions, and the verifier's memory makes the check at execution free. It merges all that
it holds of a stream under the newest certificate, so the other six check one certificate for each source and block.

## The slow path

Whatever is unacknowledged after 200 to 300 ms is offered, by every source validator, to one destination seat after another.
An offer is a few numbers. Data moves only when a seat asks for it, so a partition costs no resent bytes, however large the
backlog. Batches that only acknowledge are never acknowledged themselves; they stop being offered when three seats say that
they have them.

A seat that has asked for a batch times its leader. A wall-clock timer alone would blame an honest leader whenever links are slow
or the seat itself is behind, which is just when a leader change hurts most. So the ledger's own time must pass too.

## Noticing a rollback

If all seven validators are restored from a backup, they agree with each other, and only a peer knows better. Comparing
heights cannot tell that from one validator being behind. Comparing times can: a ledger's time never goes back, so a
block of ours that is no higher than a certified header, and later than it, proves that the header is not in our history.
Every answer to an offer carries the newest such header. Only the current epoch's keys are believed, or retired keys could
stop a ledger. So a rollback across a rotation is not noticed here. Peers refuse its certificates as retired.

The verdict was at first kept only in memory. Under a supervisor, the validators then made a few blocks at each start, passed
the lost heights, and served the old state for good. It is now a file in the data folder, which stops every later start.

## The slow path was the usual path

With four regions on 16 cores, 1,000 deals a second in each, deals took 1.6 s, where one region on four cores took 0.4 s.
We expected the certificates of the extra peers to be the cause, and they are 15% of the CPU. But a busy ledger also
takes over 200 ms to acknowledge anything, so all seven validators offered every stream at every tick, and the seats that
they asked fetched and checked batches that their leader already had. The busier the machine, the more of this there was.
Any link with a round trip over 200 ms had it too.

| offers begin after | p50 in the second half of a 20 s run | CPU for a deal |
| --- | --- | --- |
| 200 to 300 ms | 1.5 to 1.7 s | 3.6 ms |
| that and the stream's usual round trip, up to 1.2 s | 0.9 to 1.1 s | 3.3 ms |

That is one run each, beside other work. A censoring leader is now noticed one round trip later, and suspicion allows two.

Not built: offering only when acknowledgements stop coming at all. A leader could then keep a stream ever further behind by
taking one old batch at a time.

## Since then

The leader is now the only carrier on the fast path, and checks deliveries in one batch. [One block path](block-path.md) says why.
