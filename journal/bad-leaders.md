# Leaders that order everything, and still slow their ledger

## The problem

A leader stayed until it timed out, forged or left something out. One that made a block just inside the timeout, or filled
its blocks with true old calls, did none of these. And `lying-leaders:forge` had a p99 of 7.9 s that nobody had explained.

## Options

Only the last was built.

| option | why not |
| --- | --- |
| Change the leader every few seconds | Two liars then lead for two sevenths of the time, which is still all of the p99. Everyone pays for the changes |
| A shorter timeout | A follower seldom knows that a block is due, since clients and carriers send to the leader. An empty block satisfies the timer anyway |
| The age of a delivery, by its header's time, against the best seen | A busy source or a slower link looks the same, and would depose the leaders of all its peers at the worst moment |
| The spread of the stamps within one delivery | If the source's leader dawdles too, each delivery has one batch |
| Tell a few followers of each batch as it is sent | Exact, and it would catch an even delay. It costs messages all the time, and does not cover calls |
| **Chosen:** count idle time before a block with inputs from three parties, and time spent on old inputs | It sends nothing. A busy validator is not idle, and the allowance grows with the wait for certificates, which the leader cannot draw out |

## Numbers

`calltree bench --name lying-leaders:HOW --rate 2000 --duration 24s`, on 16 cores of a machine whose load average was 50 to
125. One run each, with none refused. The median is of the 12 s in which both liars were up, and p99 is of the whole run.

| HOW | engine | before: median, p99 | after | the liar led for |
| --- | --- | --- | --- | --- |
| `dawdle` | simplex | 860, 1,188 ms | 143, 873 ms | 0.8 to 0.9 s |
| `dawdle` | comet | not run | 272, 1,281 ms | about 1 to 2 s each |
| `replay` | simplex | 2,313, 3,681 ms | 334, 1,415 ms | about 2 s on the three busy ledgers. It stayed on the others, where it had little to replay |
| `forge` | simplex | 476, 1,396 ms | 176, 607 ms | about 0.1 s, before as well |
| `garbage` | simplex | 187, 1,352 ms | 155, 722 ms | under 0.4 s |
| `starve` | simplex | 5,097, 9,636 ms | 284, 920 ms | as long as it liked |
| `starve` | comet | 1,497, 6,431 ms | 523, 2,867 ms | not logged |

The last four were not about judging the leader.

- **`forge`.** The guess was that bad shares cost the honest validators. A profile showed each liar using four times the CPU
  of an honest follower, half of it in signing answers. The liar marked every position as an offer, an offer is answered
  with a position, and so two liars answered each other without end on the cores that everyone shared. The liar now makes a
  false offer to one peer at most every 20 ms. The product did not change.
- **`garbage`** and **`starve`** were [bugs in the engines](bugs/simplex.md).

## Does it flap?

No validator complained in `wide-area` on either engine, in `bursts`, or with two dead at 11,500 a second. None complained of
dawdling in two overloaded runs (12,500 a second on 16 cores, 3,000 on 4). But each of those lost one honest leader for
replaying, 2 to 3 s after a timeout had given it the lead, as everything in flight was sent again. A leader's first 16 blocks are now exempt.

## What it does not catch

- A leader that keeps blocks coming and holds every input back alike, or that ends each lull with one small block.
- Dawdling on a ledger with fewer than three parties.
- Replayed queries and dry runs, which are answered afresh. Replays that cost under a tenth of the time.

## Two dead, slow links, a silent host

| run, on 16 busy cores | p50, p99 | changes of leader |
| --- | --- | --- |
| 9,500 a second | 319 to 490, 433 to 670 ms by the second | none |
| the same, `two-down`, twice | 414, 663 ms; 508, 1,654 ms | the dead one's |
| 10,500 a second; the same, `two-down` | 673, 1,219 ms; 480, 1,110 ms | none; the dead one's |
| `two-down` at 11,500 | 591, 3,832 ms | the dead one's |
| `wide-area` at 2,000, twice | 2,066, 2,701 ms; 2,073, 2,344 ms | one, in the first second |
| the same on `comet` | 2,377, 3,143 ms | not logged |
| seat 0 of all six ledgers frozen at once, at 3,000 | a pause of 548 ms | one for each ledger |

**Two dead.** Side by side at 9,500 and 10,500 a second, they cost little or nothing. For the bad runs we expected timeouts or the relay's slow path. Logging every slow phase showed neither. The bad run at 11,500
had one bad stretch: for 4 s from the first checkpoints, execution and syncs were slow on all six ledgers at once, and 132
waits for a certificate passed 150 ms. The backlog then took 3 s to drain, and p99 was 494 to 789 ms in each of the last ten
seconds. With five left, every certificate waits for the slowest, so a stall that seven would pass over stops the ledger.
Other work on the machine may have caused that stall. Nothing was changed.

**Slow links.** By calculation one step of a deal takes 240 ms: 40 to carry it, 40 on average for the next slot, 120 to finalize
and 40 for the shares. The median is 8.6 such steps, so it is the protocol's floor and not a fault.

## What a leader is allowed, at 314880b

| the leader | a validator asks for another |
| --- | --- |
| makes no block | at the engine's timeout |
| leaves out a request, another ledger's batch, the time or a step of a rotation | once the input has waited five times its patience, and for eight blocks |
| proposes a forgery | at once |
| pads blocks with inputs that were executed before | after 16 such blocks, of which one is forgiven each second |
| keeps inputs waiting, or withholds certificates | when the time wasted exceeds a tenth of all the time by 0.4 s |
| has blocks that nobody can certify in time, or takes long over large inputs that are old | when that time exceeds a tenth by 2 s |
| takes long over large inputs that are new | when that time exceeds a tenth by 30 s |

The last two may befall an honest leader, but a liar can bring them about too, so the validators try another. If that one seems as bad, the fault lies
elsewhere. So each allowance doubles with each leader that goes, and the changes soon stop. A calm minute halves it again, and a good term resets it.

A validator does not blame the leader for a delay while it is itself behind the others. Late certificates excuse an input that is left out, but only for 64 blocks.

A backlog is not held against a leader that is working through it. When a block is full, every 64 kB that it takes of one submitter's new
requests, or of one stream, lets the rest of them wait a second longer, up to 30 s. A large call may also wait 64 ms for each kB of its size,
while other submitters have their turns.
