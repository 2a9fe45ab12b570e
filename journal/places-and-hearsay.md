# What a ledger may believe of a call's place, and of a failure

Four wrong answers were found in 93253d6 by reading it. Each was a fact that the ledger trusted, or rebuilt, without having kept the evidence.

## A write between a read and its write

A root called X, then had b read a key for update, then had b write it. X answered but kept its vote back, and called b in between under a
false path. Both writes committed, so one thing was paid for twice. Places were checked only against the segments that were still running,
on the argument that a finished segment has nothing left to lose. But its caller has.

The simulator had a trick for false places, and a check for it. The check made the same mistake as the ledger: it looked only for an
intruder on a segment that was waiting.

| option | why not |
| --- | --- |
| keep each touch's secrets, and compare the levels that two paths share | this was the first idea, and it stops both of the reported cases. With `call X; read; call c; write`, X claims to be the call to c, which b has never seen, and shares no level with anybody |
| let a call carry the secrets of the branches that it has awaited | a later branch could then pose as a part of an earlier one |
| have the root's tally catch a made-up branch | X can cancel any number that b computes from what X told it |
| let a call carry a hash of each awaited branch's place and secrets | chosen |

Three more cases came out of arguing that the last one is enough. A forward had the secret zero, so anybody could be beneath one. X can
compute the mark of a branch that it is in, so the mark must cover what that branch had awaited. And X can claim the very place of a
finished ancestor, whose secrets it knows, so a place is taken only once.

The check is made once, when a segment starts, so the table of holds knows nothing of it. It costs eight bytes in a call for each awaited
branch, 17 bytes for each level of a finished segment, and a hash only where a tree returns to a ledger.
`TestNoClaimedPlaceGetsBetweenAReadAndItsWrite` tries 264 combinations of tree and claim. With the check taken out, over 100 of them pay twice.

A ledger cannot tell which of two calls that disagree is the false one, so it refuses the later as `conflict`. That also covers the trees
that are in flight when ledgers change format, whose calls have no marks: they are retried. A flag in the tree, for its root's format,
would have spared them that, but a faulty root could have left it off for ever.

## A failure in another ledger's name

The root certified any ledger, code and cause that a failure named. It cannot simply demand the sender's own name, since an honest ledger
passes on the refusals of its callees, and the failures of one that cannot reach the root.

The second route now carries only `unavailable`: the tree could not have been decided anyway, and its retry finds the real fault. What is
left to pass on is fifteen causes, none of them a contract's. X can still say that c has no such contract, and the root then certifies
that X says so. A new field would have been the plain way to say that, but the released SDKs refuse a leaf with a field that they do not know.
So the names follow the details, and an old SDK shows such a fault by its cause's name.

## Too old, and then not

An unused UUIDv7 was too old by the horizon alone, and the horizon goes back when the retention is raised or the clocks are put right. Keeping
the horizon from going back would let one wrong clock refuse every id until it had caught up. Instead the answer is noted as forgetting is:
the submitter's latest forgotten date rises to the id's.

## A queue that was fuller after a restart

A queued segment counted for the size that it had when it was queued, and after a restart for the size that it had by then. The growth is now
saved. Counting the growth in the lane would have been as simple, but it changes the result of a running validator, and so needs a rule for each format.

No simulated world had ever filled a queue of 8 MiB, and restarts came at a few random moments. Now one world in ten gives each ledger a second
replica that restarts before every block, and half of those have queues of 5 to 10 kB. The first try, with queues smaller than one result,
found nothing in 3,000 seeds, since a queue was full before any segment grew. With the fix taken out, five of the first 4,000
seeds fail, the first being 234.
