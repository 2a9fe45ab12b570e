# Bounding the work of a block

## The problem

A block is final before it runs. 1,000 legal Starlark calls froze a ledger for up to a minute, 6,000 reads killed all seven validators at every
restart, and 50 deals sealed a batch that no block could carry.

## Why the earlier tests missed it

Each limit had a test, for one call at that limit. Nothing multiplied two limits together, or ran many such calls at once. The load tests used
Harbourline's deals, whose size hardly varies, so the pool's count of requests stood in for their work. A batch's size was an estimate that left
out the tree, and was right for Harbourline's short names. The simulator's leaders never proposed more than a few requests.

## Options

| | why not |
| --- | --- |
| bound what the leader proposes | a lying leader has no pool, and one call can fan out into 241 segments in later blocks |
| leave what does not fit unconsumed in its stream | decisions and acknowledgements would wait behind heavy calls |
| refuse whatever does not fit | a heavy call would never commit beside steady light traffic |
| queue every input, and then schedule | calls would take locks out of the order of their ages in every block, and wound each other |
| **run light work as it comes, and queue the rest** | chosen |

Fairness has two levels, the ledger and then the member, because a faulty ledger can name any member. What a lane has had fades by a sixteenth in
each block. With a half, forty heavy members taking turns would each have been forgotten by their next turn, and would have gone before a light one.

A run cannot be stopped at will, but it can already be unwound at an operation and replayed from its log. So a run that has used a budget is
suspended that way. That one mechanism bounds large writes, repeated scans and the checks of order within a tree, each of which was quadratic.

A freed lock used to be taken by rerunning its waiter at once. If the waiter must queue, a younger tree would take the lock. So the lock is granted
first, and the segment runs when its turn comes.

One call may legally need all 1,900 locks of its root, and a bystander needs one. Wounding the large call would starve it, and a fixed share would
lower a documented limit. So a twentieth beyond the cap opens to small holders, only while one member has over an eighth of it.

## Measured

Bystander's p99 beside each heavy case, on a machine that was busy with other work. At 84d74fa these froze the ledger for 2 to 60 s, or killed it.

| case | first version |
| --- | --- |
| 100 and 1,000 calls that use the step budget | 0.66 and 0.78 s |
| 40 such calls a second | 1.16 s, and a leader was replaced |
| one tree of 241 heavy segments | 1.83 s |
| 50 calls of 4,096 writes | 1.17 s |
| 64 KiB arguments, large scans, large reads | 0.39, 0.69 and 0.26 s |

We had expected the budget alone to be enough. It was not, for two reasons. Two jobs just under the budget both ran in one block, so a turn now
begins only if one as long as the last would fit. And the leader kept three full blocks in flight, so a new request waited behind them all. It now
keeps one while work is queued.

On an 8-core machine, 2,000 calls with 64 KiB of arguments still gave a p99 of 1.04 to 1.31 s, in three runs, with stalls of 0.7 s and more. All
seven validators were writing a checkpoint of 64 MiB at once. With 16 MiB it was 0.52 to 1.15 s, in four runs. Giving one member's large calls only
256 KiB of a block made that 0.37 to 0.78 s, in thirteen. That ration first made a validator complain of its leader in three runs, for calls that
had only waited behind their own kind, so their wait now starts again whenever a block takes a whole ration.
