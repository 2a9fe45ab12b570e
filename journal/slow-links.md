# More load must not get less done

## A burst on slow uplinks

On uplinks of 100 Mbit/s, a burst of 12 MB made 93253d6 send 2.9 GB and change its leader 88 times. The leader needs 5.8 s to send that six times.
No test had a link with a bandwidth. All runs below used network namespaces on a machine whose cores were overloaded, so the times are rough.

| step | 200 calls of 60 kB | 30,000 calls of 400 bytes |
| --- | --- | --- |
| blocks sized by the links, and no proposal sent again at half time | 32 s, 1,993 MB, 14 changes | 41 s, 2,509 MB, 16 changes |
| also grace by submitter, and forwarding within a window | 7 s, 102 MB, none | 14 s, 246 MB, none |

Both rows are from before payloads were compressed.

The first step failed because of a wrong guess. A wait was excused only by requests ahead of it in the same queue of the same follower. But the SDK gives
an overdue call to a second validator, and then a third, so no two validators have a burst in the same order. Followers saw blocks full of calls that they did
not hold, showed each other their queues, and deposed the leader. Each new leader was then sent every pool at once, with the votes waiting behind.

### Timeouts

| option | why not, or why |
| --- | --- |
| Learn them from how long blocks take | A lying leader teaches them whatever it likes. |
| Stop the timer while a frame is arriving | A liar trickles, and only the real mesh would know. |
| Make them long enough for the largest block | That is 4 s, for every failure. |
| **Keep blocks short, and warn of one large input** | Chosen. The usual timeouts stay as they are, and a warning must be borne out by a block. |

The room is learned from the leader's own blocks. A first version judged each block alone, and swung by a factor of three, because finalizations come in
pairs. It also took all of a block's time for sending, which would have held a ledger with slow disks at the least room for ever. So the rate is an average, and the
time of small blocks is taken off.

Compression happens in the engine, so a room that was learned from calls full of zeros would be twenty times too large for random ones. A block counts for at most
twice its compressed size.

A liar that leads a ledger whose every block has an input of over 32 KiB can keep its warnings believed. It can then be about as slow as an uplink of
16 Mbit/s.

### What is not censorship

A leader could also keep its place by letting a member's calls through one at a time, as each was shown to the followers, or by ordering that
member's old large calls again. One rule now covers those and an honest backlog. A full block excuses 16 µs of a submitter's waiting for each new byte of that
submitter's. So a lying leader can hold a member to 64 kB a second, but only while it fills its blocks, and no request for more than 30 s.

The simulator then found that several members with large calls wait longer for a turn than a leader is allowed. A large call may now wait four times its own grace.

With 30,000 small calls, followers sometimes deposed the leader for withholding certificates, which were only waiting behind its proposals. That was one run in five.
While recent blocks would fill an uplink of 100 Mbit/s, a follower now waits up to twice as long for one.

### What a rate needs

In 5,022 deals of the standard mix, the blocks of `cash` had 536 bytes of requests and batches for each deal, and 2,130 more for each block. `title` had 503, `fx` 383
and `customs` 289. The manual's table is six times the first, with 70 blocks a second, plus 500 bytes a deal for batches that are sent on.

### A backlog between ledgers

With 3.6 MB on its way to a ledger with slow uplinks, that ledger suspected the sender, and every tree failed. Acknowledgements travel in batches, and so
they were at the back of the backlog. From format 3 a delivery of 16 KiB or more counts as a sign of life. Counting every batch would have hidden
a link that works only one way, since probes go on crossing it.

## Costly calls

At three times its capacity, a ledger committed 4 calls in 20 s, in which it could commit 202. Its throttle never goes below 1,750 calls, and
a lane runs its oldest tree first, so each tree began just before its deadline.

| option | why not, or why |
| --- | --- |
| Lower the throttle's floor while work is queued | It does nothing when the costly method is on another ledger, and one member's heavy calls would shrink everyone's share. |
| Limit each submitter by its own rate | Trees that are stuck on a missing ledger would shut out their submitter's other calls. |
| Run the newest tree first | A burst that fits its deadline would finish in reverse, and the oldest trees hold the locks. |
| **Refuse a tree that has waited twice as long as it has left** | Chosen. It works at the root and at a participant, and needs no new state. |

In the ledger's test, a participant under overload went from 1 commit to 200. With real processes it was 194 of a possible 253, when the 250 waiting command lines
ran at a low priority. At the same priority they starved the validators of an already overloaded machine, blocks took fifteen times as long, and only
21 to 103 calls committed, of 246 to 444.

We blamed the busy machine for that, wrongly. On a quiet one of 8 cores the script failed every time, at 30 to 38% of what the ledger could commit, where it asks for half. No work
was wasted. But a call that was going to be refused first waited two thirds of its deadline, so 200 clients waited at once, each with several sessions, and the validators got three cores.
The ledger's own test has no clients, so it could not see that.

| option | share committed |
| --- | --- |
| run the clients at the lowest priority | 43% |
| one thread for each command line | 49% |
| have a waiting SDK wake a third as often | 37% and 45%. It would also have been slower to leave a silent validator |
| **once a lane has refused a tree, refuse after an eighth of the time until it empties** | 54% and 64%. Chosen |

A burst still gets the long wait, and so does a call with a longer deadline than the one that was refused. The lane keeps one number for it.

## A slow follower

A follower with a slow disk measured its lag by when certificates arrived. Once it was 128 blocks behind, it dropped those and fetched them as it went, so its
lag read 130 ms while it was 22 s behind, and it blamed the leader. The engine knows how far behind it is, and the block path now asks.

## CometBFT

Its timeouts were constants, so with messages that took 700 ms every block had a new leader. Each now has a multiple of the gap and the round trip.
