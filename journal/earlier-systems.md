# Why not the designs of cross and GPACT

## The problem

One deal is a tree of calls on three to five ledgers. A fifth of all deals draw on one pool, every deal reads one of
eight tariffs, and the exchange rates move ten times a second. It must commit everywhere or nowhere, 3,000 times a
second at least.

Two open systems do atomic cross-ledger calls: datachainlab/cross and ConsenSys GPACT. The design study built and ran
both. Their figures here are the study's, not ours.

## The options

| | cross | GPACT | what we built |
| --- | --- | --- | --- |
| shape | a flat list, return values declared first | a tree, every argument declared first by simulation | a tree that finds its own calls as it runs |
| a hot key | 1 of 1,000 overlapping deals commits | 1 of 10 | all 1,000, or exactly as many as the funds cover |
| reads | not locked: write skew commits | not locked: a stale price commits | shared locks, with a named way to read a quote |
| a ledger goes missing | locks stay for good | locks stay until a client aborts | the root aborts; shared locks lapse |
| proofs for a deal | 16 | 65 signature checks | none of its own: one certificate a block |

**Declaring in advance** fails on this workload before any lock is taken. A deal lives for 100 ms or more and each rate
moves every 100 ms, so most simulations would be stale by the time they ran. It also makes the client compute other
institutions' values, which it may not be allowed to read.

**A proof for each message** costs cross 4.5 CPU-ms a deal for one replica of each ledger. Seven replicas at 3,000 deals
a second would need 94 cores before ordering began.

**A client that drives the protocol** can walk away. Then nobody frees its locks.

## What we chose

The root ledger coordinates, as part of its own replicated state machine. Contracts call each other as they run, and a
waiting method is run again from the top against a log. Messages travel in batches under one certificate for each block.

We looked at two other ways to suspend a method, and built neither:

- A parked goroutine or `iter.Pull` coroutine for each segment avoids the reruns, but cannot be saved. A restart would
  need the log anyway, so there would be two paths, one of them rarely run.
- Callbacks written by the author need no log, but the brief asks for straight-line code.

## Where we left the brief

- **The root forgets an abort at once.** The brief keeps every decision until it is acknowledged. Streams lose nothing,
  and a notice for an unknown tree is answered with abort, so only commits need keeping.
- **Decisions have no acknowledgement of their own.** A holder applies a commit in the block that consumes it, so the
  stream's acknowledgement says "applied".
- **Any ledger that runs a segment is a holder**, whether or not it holds a key. It has suspended segments to discard on
  an abort, so the root must know of it in any case, and one rule is simpler than two.
- **A request under a wrong key gets no answer.** The first draft certified `unauthorized`. But anyone can replace a
  co-signer's signature with a valid one by another key, so a lying validator could have had an honest deal rejected
  for good.
