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

## A site that returns

Two seats of each ledger were frozen for 60 s at 10,000 deals a second, on one quiet 32-core machine. The usual p99 was about 0.4 s. Each row is one run, from before the changes below.

| they caught up by | the worst second's p99 | p99 was over 1 s until |
| --- | --- | --- |
| snapshots, mostly, since the logs do not reach back a minute | 1.45 s | 5 s after the return |
| replay, with logs of 2 GiB | 1.96 s | 15 s after it |

So a longer log is no help, and [such a seat now copies the changes](copying-changes.md). Replay is bound by the one thread that executes, which took `cash` through about 26,000 deals a second. A minute's arrears would then last over half a minute.
We also thought of letting such a seat vote before it has executed. By calculation that gains nothing, since a hop still waits for a distant seat's share.

On separate machines, `title` took 1 to 2 s to find the blocks pruned, 2 to 3 s for the others to hash their state, 3 to 5 s to download it, and 1 to 2 s to open it. Deals were at their slowest while all six
ledgers hashed at once. We made these changes, and have not timed them one by one.

- A validator that falls 48 blocks behind counts as catching up again. One that had missed a thousand blocks used to send its leader a share of each, blame it for withholding their certificates, and run at a follower's priority.
- It decodes the next blocks beside the one that it executes, and fetches them from followers. The others keep four times as many certificates in memory for it.
- It copies history only once it has caught up.
- A validator that hashes its state rests whenever it has had to wait for a core.

With the first two, on a shared machine at 7,000 a second, seats that were frozen for 16 s caught up in 2 to 6 s. The p99 rose from about 0.25 s to at most 0.73 s, for 7 s. So a return still does harm
where all validators share their cores. The next thing to try is Linux's idle class for such a validator, since a batch task that wakes does not preempt one that is only nicer.

Before these changes, `rolling-restart` at 10,000 a second had a usual p99 of about 0.43 s on the quiet machine, and two seconds of 40 were over one and a half times that, at 0.68 and 0.71 s.

## How a snapshot is chosen and kept, at 314880b

1. **The asker chooses a height.** It asks every seat which checkpoints it holds, and waits for five answers. Fewer could all come from
   retired validators that have kept their keys. A seat answers only once it has read its own state, and has shown the asker all its handovers.
   A seat that has no checkpoint, such as the asker's own, counts among the five only once
   the asker has run for 5 s. The asker then picks the newest height that three seats hold. A newcomer picks none that is older than the block
   which approved it. A seat that has neither vouched nor answered for 5 s no longer counts as holding anything.
2. **Three seats vouch for it.** Each cuts that checkpoint into parts of 1 MiB, and signs the list of their hashes.
   Three equal lists include an honest one, so the list can be trusted.
3. **The asker downloads the parts**, compressed, and checks each against the list as it arrives. It fetches from every seat that has signed
   the list, and gives a seat more parts as that seat delivers. It goes on asking the remaining seats to sign and serve
   too. It asks for a part twice only when a seat has nothing else to send.

A seat that serves a snapshot **pins** that checkpoint, and does not prune it or the blocks after it. The pin lapses 30 s after the asker
falls silent. It also has a life of one minute, plus a hundred times what hashing the checkpoint took. Past that, it lasts only while the
asker wants a new part at least every five minutes, and the seat's disk is not down to its reserve.
