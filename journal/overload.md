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

## A flood and a large customer look the same

The other members may see at most twice their usual latency, so a flood must be stopped long before the ledger is full.
A second limit, with a far lower target, applies to a submitter that has more than twice the calls of all the others. It
also holds back an honest member that sends nine tenths of a busy ledger's calls. We found no way to tell the two apart.

## Still weak

- Strain is seen a second or two after the calls that cause it, so a sudden surge overshoots, in latency and in memory.
- A bottleneck that is not execution, such as a disk's bandwidth, shows only as far as it makes blocks large.
- A strained ledger holds back all the calls of those that feed it, also calls that do not need it.
- A lying leader can fill its blocks with replays, and so strain its own ledger.
