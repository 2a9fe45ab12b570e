# Catching up without slowing the others

## The problem

At 93253d6 a machine's return hurt more than its loss: the worst second had a p99 of 7.7 s. Rotating a validator of every ledger every 15 s overloaded
six small machines for good. A burst's backlog took 30 s to clear.

## What changed

Most of the cure was elsewhere: a lost proposal no longer repeats inputs for ever, and [leaders stay put and run first](leaders-first.md). With those
alone, the worst second after a return was 1.8 s, and p99 was back under 1 s about six seconds after ten seconds at 6,000 deals a second.

A returning validator counted as caught up at the height that its peers had proved when it started, by which time it was 27 s behind again. It
then blamed its leader, and a newcomer took its seat that early. It now counts only within four blocks of the live tip, and runs at a lower priority until
then. Copies of state and history rest longer on crowded machines. A pending rotation no longer makes every follower check each certificate alone. We
did not time these one by one.

## Relying on the ledger's own certificate

A final block can hold forgeries, so a header must bind the payload and say that all its checks passed. The released SDKs refuse a header with a new field.
A leaf would need its proof kept in the archive. So the mark follows the state's digest, in the same field, which no reader takes apart.

The same rule serves a validator that is only a block behind, which is what happens on a full machine. It parses the next payload ahead as usual, but puts off the
checks, and makes them after all if no certificate has come. Our first idea was to put off the parsing too. At the peak, that would have made a validator that
is behind slower than the others, for good.

| within one run | p50 | p90 | p99 |
| --- | --- | --- | --- |
| a slow set of machines at 3,000, always checking | 860 | 1,159 | 1,571 |
| the same, relying on the certificate when late | 866 | 1,104 | 1,316 |
| another set at 3,400, always checking | 605 | 785 | 992 |
| the same, relying on the certificate when late | 587 | 739 | 931 |

Only 3% of followers' blocks took that way, and 1% were parsed twice. They are on the machine that is full, so it shortens the tail and not the median.

The slow set's run failed its audit with 83 outcomes that were decided up to 117 ms after the driver had them. We put that down to the clocks. The machines had no
time service, and two minutes later we measured them up to 176 ms apart, past the 100 ms that the audit was told to allow. Later runs set the clocks first.

## Retries after a partition

The Go client released the retries that had waited for a ledger at 1,000 a second for each root. On small machines that was more than they had to spare, and deals
that were due just before the heal took up to 2.7 s. The pace now follows how long a tree takes.

## Rotation was still too costly

With a rotation on every ledger every 15 s at 3,400 deals a second, the machines are overloaded within ten seconds.

| | committed a second | refused |
| --- | --- | --- |
| with priorities for leaders only, rotating the seat that shares its leader's machine | 2,026 | 31% |
| with newcomers at a lower priority, and gentler copies | 2,542 | 16% |
| the same with late checks skipped, on machines that had just started | 2,039 | 30% |
| the same on warm machines, rotating a seat on another machine | 2,772 | 7% |

On an idle ledger, a rotation of `title` takes 1.1 CPU-seconds for the operators' commands and 2 for the newcomer, and six validators each read and hash the state.
Under load the newcomer then replays 10 to 15 s of blocks and copies the whole history, and its 300 MB of new pages are costly in a virtual machine. We estimate 0.6 of a core on its
machine, which has 0.2 to 0.4 to spare, and the state and the history grow with every minute. Nothing stands out in the profile of the other validators. The
next things to try are to have only three validators hash the state, and to let a newcomer on the leaver's machine take over its files. [What came of that](rotation.md) is in its own entry.

## The heal of a partition

With `pool` cut off for 30 s, every other deal stalled for a second at the heal. We blamed the clients' retries, wrongly. The validators' own CPU time fell in that second, while the
machines accepted about 1,700 connections for 245 links. Each link began an attempt to connect every second and left it for twenty, and they all got through together.

| one run each, on one set unless noted | the bystanders' p99 |
| --- | --- |
| before | 1,469 and 2,259 ms |
| only one attempt hangs on each link | 1,203 ms |
| a silent ledger is also dialled again only for a new message, with other changes, on another set | 784 ms |

The deals that are still slow wait at the cut, behind a change of tariff, which waits for trees that need `pool`. We considered making that writer give way. It would
save about 1.5 s for half a percent of the deals, and needs a new rule against starving it, so it is not built.

## Oldest first

The Go client paused for longer after each bounce while newer calls took the room, and released its retries in the order of a map. It now sends a submitter's backlog oldest
first. We did not time that by itself. Ten seconds at 9,000 deals a second, which is nearly twice what the machines carry, then cleared in 13 s with none refused.
