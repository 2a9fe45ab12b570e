# Leases without a logical clock

## The problem

Leases were safe under any clocks because every batch carried its sender's logical time, and the receiver adopted it. One empty batch stamped
`MaxInt64` then parted two healthy ledgers for good, or let a write skew commit, and smaller leaps expired other ledgers' trees at will.

## Why the earlier tests missed it

The simulator skewed clocks by hours, which stays far below the clamp, and it *allowed* a leap to cost the trees in flight, since the design said so.
Nobody asked what happens when the leap is chosen, and repeated. No test put a wrong clock right again, so none saw the time stand still afterwards.

## Options

| | what goes wrong |
| --- | --- |
| leave a batch unconsumed while its time is too far ahead | an honest root whose clocks jump a year can no longer deliver its aborts, so its holds stay for a year |
| consume it, but refuse its calls and results | a commit also carries dependencies, and must wait or move the clock. Waiting brings back the first problem |
| logical time that advances only with active time, and leaps when a peer agrees | after any outage it lags the clocks, and a faulty ledger can spend that lag on leaps, which breaks real-time order |
| plain leases on elapsed time | not serializable when a root's time stalls |
| flood the ids of lapsed trees | a faulty ledger can make every healthy one repeat its inventions |
| **stamp batches with the latest lease end that has lapsed** | chosen |

The stamp only ever had one job, which is to tell a root that a lease has lapsed before anything that depends on the lapse reaches it. The
horizon says just that. It is zero until a lease lapses, and it never says what time the sender thinks it is. So a ledger whose clocks leap stamps
nothing unusual, and its aborts arrive, while a stamp from the future can safely be left waiting. A participant also asks its active time before it
lets a lease lapse, so its own leap ends nothing early. Format 4 stamps only the batches that may depend on a lapse, and
[sends none to a ledger that is behind](bugs/slow-clock-keeps-holds.md).

With leases off the ledger's own time, that time can go back. It does when five validators that have seen it are over two seconds behind it. Counting
only readings signed since the time last changed matters: otherwise a lying leader could leave four honest readings stale, and pull the time back to them.

Two things relied on time never going back, and review found both before a run did. The check for a rolled-back ledger would have halted healthy
validators for good, so headers now count setbacks. Forgetting ids would have forgotten a year's worth at once, so it follows active time.

## What is left

A ledger whose clocks are a year ahead accepts a faulty ledger's stamp of that time, and keeps that horizon when it is put right. Its batches then wait
everywhere. Lowering the horizon on a setback would end that, but would give up serializability under any clocks. Asking two peers to agree on a leap
would block a small consortium after an outage. It takes two independent faults, so we state it in `guarantees.md` and leave it.

## Peers whose clocks lag, at 314880b

A ledger whose clocks are behind would leave a true stamp waiting too, and with it the decisions that free its holds. So a ledger measures each peer's
lag, from the times in the headers that acknowledge its batches. A tree that would send a peer a batch that must wait for over two seconds is refused
as `deadline` instead. That refusal's aborts need no stamp, and pass at once, as acknowledgements do. A lag is known only from the first acknowledgement after it began.
While it is over two seconds, the ledger measures it again twice a second, or in each block if it is idle, so refusals end soon after the clocks are put right.
A root forgets a tree once it is decided. So the abort for a participant that reports in a later block is stamped, even if it must then wait.

A false stamp can still cause a delay. A healthy ledger whose clocks are ahead accepts it and passes it on, and its own deals with other
ledgers then wait, or are refused, for as long as its clocks are ahead of theirs. Expelling the faulty ledger ends that, since its stamps then count only in a batch that commits something.
