# Staying on time in an overload

## The problem

[The old limit](overload.md) kept a ledger alive, but aimed at 0.7 s and eight gaps for a *decision*, with a floor of 1,750 calls. On four cores, 4,500 deals
a second committed 3,494, and 0.9% of those within a second. The same limit bound when it should not: over four sites it held calls back in a cold start,
and for seconds after the loss of London. A client went on signing for a root that was away. Nothing bounded queries but their bytes.

Unless it says otherwise, a figure here is a single run with all 42 validators on four cores of a shared machine, whose speed varied by two times.

## What a short time costs

Blocks have a fixed cost, so the rate goes on rising with latency: 1,200 deals a second took 0.4 s, 2,000 took 1.0 s and 3,500 took 3 s. Being on time thus
costs half of what such a machine can commit. So "the peak" is the highest rate with a p99 under a second, and a load that levels off a little above it must
be left alone. That is why the limit has two times, and takes the short one only once a call has been refused.

| time for a decision while shedding, at 4,500 a second | commits a second | within 1 s of the attempt |
| --- | --- | --- |
| 397c831's rule | 3,494 | 0.9% |
| 0.48 s | 1,775 | 82% |
| 0.38 s | 1,909, as the machine became quicker | 95.5% |

We had guessed that a decision was two thirds of a deal. It is under half. Roots with short trees also fill the shared ledgers until *their* trees take the
whole time, so `title`'s then take 1.7 times as long, and it falls to half of its best rate. At five times the peak with retries, 0.38 s gave 92%. We took 0.32 s.

A file of calls keeps 4,096 under way and does not mind being late, so a submitter that is alone may have that many. With that, 30,000 remittances took 19.1 and
14.6 s, against 16.8 s before any of these changes. Two more runs were spoilt by other work on the machine.

One trial of `tools/overload.sh` on a quiet machine was given a peak of 2,000, where p99 was already over a second at 1,000. Its twelve surges committed
1,469 to 1,805 a second, 6 to 56% of them on time. [Later trials](lost-capacity.md#on-real-processes) came nearer to the right peak.

## Queueing or distance

| signal | result |
| --- | --- |
| measured round trips alone | Kept, but not enough. A root sees neither a stall nor another ledger's slow disk |
| waiting for cores | Not built. 42 validators wait for cores at a third of their peak, and a distant bottleneck does not show. It only lowers the floor |
| the round trip of a stream, which is alike for all roots | Not built. Another ledger could then lower the limit |
| halve the rate, and take the trees' time to be inherent if they stay slow | Built and removed. `title` was slow because of `fx`, learnt a longer time, and made every deal take 1.1 s |
| **calls come no faster than when the load fitted** | Chosen. They are taken past the limit, by a bucket of tokens at 1.25 times that rate |

The bucket at first held one second. In `site-loss` at 10,000 a second on 32 shared cores, the stall lasted two, and clients sent everything again. One
door refused, the largest member's window fell to its least, and it took ten round trips of a second each to grow back. The door no longer spends the
bucket during a stall or on a call that it has already, and a window keeps 0.1 s of its rate and triples when calm. With those three together, and
with other changes to the block path between the runs, p99 from 5 s after the cut went from 8 to 11 s with 449 refusals to 1.1 to 1.5 s with none. No leader shed load.

That promise ends when [capacity falls](lost-capacity.md).

Clients leave a validator that has said busy for 5 s. If the next took the ledger's rate to be fitting, each move would add a quarter. So a validator without
clients watches for the moment at which another must have begun to shed. Inferring that from slow trees alone made a plain change of leader refuse calls, in the model.

## The client

A call that a validator has seen must be followed to its end, so the work is to send few that will bounce.

| option | why not |
| --- | --- |
| the door tells each member its allowance | Not built. A bounce is as quick, and needs nothing new from validators of the last release |
| the ledger certifies a refusal | Not built. It would be ordered and checked like the call |
| send each bounced call again after 50 ms, as before | A backlog of thousands is then sent twenty times a second |
| **the window falls to what the door took, and bounced calls wait for room in it** | Chosen |

Oldest first loses nothing while the backlog can be sent within its patience. Past that, it makes every call wait ten seconds, so the newest then go first.
Newest first at all times would starve a batch that keeps a fixed number of calls under way.

A validator with no quorum sends heartbeats, and silence about a call may be a lock or a slow link. So updates now give the age of the last block.
Retries after a short outage were released at 128 for each round trip. On separate machines at 10,000 a second, one second of suspicion thus lost 8,929
deals. They now go at half the rate of new calls.

With `title` away for two minutes at 600 deals a second, the client had 5,200 to 6,500 calls throughout. What the driver's memory gains meanwhile is the fault proxy's
buffers. At the return, windows tripled as the old calls were answered, 2,983 calls began in one second, and trees took 1.6 s. So they now grow slowly for 5 s.
At most 1,363 then began in a second, and trees took 0.6 to 1.1 s, with tests running on the same cores.

## Queries

Status queries cannot share an answer, since a receipt shows all of it, nor a signature without a new format. So they are rationed.

| at 800 deals a second, with ten status queries each | deals' usual p99 | queries answered a second |
| --- | --- | --- |
| no queries | 0.6 s | |
| 16 may wait, and each member always one; windows of at least 4, sent again after 50 ms | 1.2 s, and refusals | 1,170 |
| 8 a block; windows of at least 1, sent again after 250 ms | 0.6 s | 750 |

That left a modest reader with a p99 of 2.3 s, so each member now always gets four queries a second. Five reads for each deal were all answered, with a p99 of
283 ms, since keys share queries.

## Still weak

- A load that was already late when it fitted stays that late in an overload.
- A cold start straight into an overload first takes 2,500 calls on each root.
- Roots do not share an overload evenly, as above.
- The door checks a signature before it refuses, so a client that ignores the time to retry costs it that much.
- With retries, a backlog that can still be sent within its patience keeps its submitter's new calls waiting.
- The TypeScript SDK backs off with a bounced call, in place of sending it again as soon as there is room.
