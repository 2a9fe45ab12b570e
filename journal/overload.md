# Shedding load

## The problem

With only the ledger's fixed limits, 20,000 deals a second offered to a busy machine ended with 850 committed a second.
A block took up to 900 ms to execute, leaders were replaced, 33,000 trees missed their deadlines, healthy ledgers
suspected one another, and the largest validator reached 964 MB.

## What to measure

| signal | why not |
| --- | --- |
| a fixed number of calls in flight | 4,500 on one ledger is normal with 400 ms between ledgers, and drowns a small machine |
| a tree's latency, as in TCP Vegas | contracts may be slow on purpose, and a link that becomes slow looks like a queue |
| a stream's round trip against its lowest | the lowest creeps up under lasting overload, and is stale after the link changes |
| refusals at the deadline, as in TCP Reno | ten seconds late |
| **the time that a block takes to execute** | chosen: no network delay is in it |

We reasoned through the first four and built only the last. The busiest ledger is often not the root: a flood of
remittances at `fx` strains `cash` first. So validators report their strain to the ledgers that feed them, and the third
highest report counts.

The limit applies at the door and not in the leader's queue. Whatever is taken is then ordered at once, so a full queue
never looks like censorship.

## Three controllers

| | result |
| --- | --- |
| cut by 15% in each 200 ms in which blocks took over 40 ms | No collapse, but one slow block was enough for a cut, and the limit kept falling to its floor. |
| smoothed strain; each period, the limit times (90 ms ÷ strain)^0.15 | At three times capacity on a quiet machine, 10,550 a second, swinging from 1,800 to 23,000. At a steady 12,000 a second, one stall halved the rate for five seconds, and some deals took 12 s. |
| cut to the calls that caused the strain, times √(90 ms ÷ strain) | Kept; but see below. |

The second had two faults that multiplied. The validator cut again in every period until the strain had passed, about a
second after its cause. And the SDK cut its own window every 100 ms while it heard "busy", so after two seconds it was at
its floor, and needed five round trips to come back. It now cuts once for each half window of answers.

Strain at first counted in full once a validator executed for 35% of the time. But anything that spaces blocks out, such as
a slow disk, makes them large, so the limit could hold a ledger whose executor was half idle. Runs at 11,700 a second
settled at 9,300 with a third of the cores unused, which fits that. The share is now 80%, and the target 120 ms.

## A flood and a large customer

The other members may see at most twice their usual latency, so a flood must be stopped long before the ledger is full.
A second limit, with a far lower target, applies to a submitter that has more than twice the calls of all the others. At
first it also held back an honest one, and we blamed it for `steep` too. That guess was wrong: `steep`'s largest submitter
has only 61% of the deals. It was refused by the pool, which gave each of forty queues a fixed eightieth of its room,
about 150 calls. A queue may now be as large as the room that is left.

| to tell the two apart | result |
| --- | --- |
| do not: one higher target for both (8 ms) | The others' p99 in a flood rose from 444 to 797 ms |
| a higher ratio than two | Not built. On a busy ledger, nine times the others' calls is an overload by itself |
| be lenient until the submitter overloads the ledger | Not built. Every flood would cost the others a second or two |
| have the SDK declare its backlog | Not built. A flooder need not tell the truth |
| **a load that fits levels off** | Chosen. A submitter is left alone until it is refused or trees take 500 ms, and then keeps twice what it usually had |

With that the flood's target could fall from 2.2 to 1.5 ms. The others' p99 was 410, 376 and 345 ms at 2.2, 1.5 and 1.2 ms.

Two things then went wrong. The SDK leaves a validator that has been busy for 5 s, and the next one took a large customer's
backlog for a flood; a validator now grants what it saw the others grant. And floods became worse for the others, with a
p99 of 405 and 462 ms against 336 and 343: the pool's small share had been spreading them over the blocks. Spread over 8
blocks on purpose, it was 354 ms, and over 16, 332 ms with less than half of the flood's rate. We took 8.

These are single runs of `calltree bench` on 16 cores, while other work ran beside them, so differences of a fifth are noise.
"Before" is 590d5a7. The rows marked † were measured before those last two changes.

| flags | p99 of | before | after |
| --- | --- | --- | --- |
| † `--skew 3 --rate 9000 --duration 10s`: one submitter has 83% | all | 10,338 ms, at 4,886 a second | 1,034 ms, at 8,712 |
| † `--name steep --rate 10000 --duration 10s` | the largest; the others | 1,957; 863 ms | 1,165; 816 ms |
| † `--name pause-leaders --rate 9000 --duration 24s` | all | 1,920 ms | 1,235 ms |
| `--name pause-leaders --skew 3 --rate 7000 --duration 28s` | the largest; the others | 7,374; 693 ms | 1,830; 869 ms |
| `--name flood --rate 1500 --duration 16s` | the other 39 | 395 ms, p50 222 | 365 ms, p50 162 |
| † `--name overload --rate 7000 --duration 20s` | | 7,060 committed a second | 9,119 |

The other 39 have a p99 of about 130 ms without the flood. With it they now have under 260 ms in most seconds, but 500 ms in
its first, against 350 before. The flooder commits about half of what it did.

Strain went from each validator to all seven of every ledger that fed it. Now only a validator with clients asks for it,
which is most often the leader alone.

## After a heal

With `--name isolate:cash --rate 3000 --duration 32s`, the deals that were due after the heal had a p99 of 5.4 s, and the
slow ones all ended at one moment. We suspected the SDK's window, wrongly. A tariff's writer had waited 6.4 s: retries kept
their age, so the backlog's readers overtook it for as long as the backlog drained, and new readers queued behind it.

A retry after `unavailable` now begins a new age. An outage is not contention, so nobody starves by that. The SDK also
releases less of the backlog at once. The p99 became 1.03 s. What is left is the deals of the first quarter of a second,
which are refused once while suspicion clears.

## Still weak

- An honest submitter that dominates, and begins with over 2,048 calls in flight or with slow trees, is taken for a flood
  until it eases off. So is one that spreads its calls over several validators.
- A flood that creeps up, or a change of leader during one, can bring the others' latency to about a second.
- Strain is seen a second or two after the calls that cause it, so a sudden surge overshoots, in latency and in memory.
- A bottleneck that is not execution, such as a disk's bandwidth, shows only as far as it makes blocks large.
- A strained ledger holds back all the calls of those that feed it, also calls that do not need it.
- A lying leader can fill its blocks with replays, and so strain its own ledger.

## Since then

The limit on everyone now follows the rate of decisions, and strain is no longer reported between ledgers.
[One block path](block-path.md#overload) says why, and [Staying on time](on-time.md) has the present rule. The rule for floods is as above, on the ledger's own strain.

## Costly calls and floods, at 314880b

Costly calls can overload a ledger long before there are that many. They then wait in their member's queue,
oldest first, and each would begin just before its deadline and miss it. So when a tree's first turn on a ledger comes, it is refused as
`overloaded` if it has already waited twice as long as it has left. The trees that do begin then have time to finish.

Once one tree has been refused in this way, that queue refuses sooner until it has emptied. A tree is then refused if it has waited for an
eighth of its time, unless it was given more time than the refused ones.

A flood is held back much sooner than that, so that the other members do not feel it. But a large customer must be able to use the whole
ledger. What tells the two apart is that a customer's load levels off, while a flood runs into any limit.

- A submitter **dominates** if it has at least twice as many undecided calls as all the others together. A member that is alone on a ledger never does.
- Its load **fits** once, for 3 s, trees have been decided within 500 ms and it has not been refused. Its own limit then grows by up to a quarter
  every 200 ms. A load that begins more steeply than that may be taken for a flood until it eases off.
- A **flood** is a dominant submitter whose load does not fit. Its limit is cut whenever **strain**, which is the time that a block takes to
  execute, passes 1.5 ms. One block takes at most an eighth of that limit, so that the flood's calls do not travel in one crowd.

However far it is cut back, a flood keeps the most of these three: twice as many calls as all the others have, twice as many as it had when
its load last fitted, and 128.
