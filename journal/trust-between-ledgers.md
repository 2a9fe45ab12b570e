# Trusting no other ledger

## The problem

A review put a ledger that signs anything beside healthy ones, and turned 100 into 200. The root learnt a tree's participants from the
results that came back, so any ledger on the way could leave one out. The same ledger could rewrite fields that a healthy forwarder had
added, switch off another ledger's locks by marking a tree as a dry run, and have half of a method committed.

## Why the earlier tests missed it

Every liar in the simulator and in `calltree-liar` was a minority inside a ledger. What they forged failed a certificate check, so no false
message ever reached `receive`. The code behind that check had only met batches that our own code had made: with both checks of a result's
token removed, every test still passed. And `guarantees.md` said that a foreign ledger is believed about "the arguments and the signers",
which nobody had compared with the dozen other fields of a call.

## Options

| | what it stops | cost |
| --- | --- | --- |
| hash each hop's participants into the token, as the review suggested | a forward's target dropping the forwarder | not enough: a faulty *caller* can still drop c from the result of b, and split a method between two healthy ledgers. Found on paper, and now `TestACallerCannotSplitTwoLedgersBeneathIt` |
| each participant reports counts of calls sent and received, for each peer | all of that | names and counts in every vote, and a matrix at the root |
| **each participant votes with the exclusive or of its calls' random shares** | all of that | 16 bytes in a vote, 8 in a call, and one word at the root |

The last is termination detection by weight throwing. A vote leaves in the same block as the result and goes straight to the root, so it adds
no step to a deal. It replaced the notice in most cases, and took the list of participants and the trace out of every result and forward.

Votes alone leave a hole. A faulty ledger can call b after b has voted, and never admit to that call. Its writes sit in the same holds as the
counted ones. We considered "undo any segment that has not returned", but a segment that *has* returned may have called c, which the root
never counted. So the unit of undo is time and not the segment: b votes only when it has no segment left, the commit says how many votes were
counted, and each hold remembers what it was at each vote. Nothing before a vote can have seen anything after it. Honest trees never use this.

## Other cases of the kind

- **A false path.** The order of two segments came from the path that the caller claimed, so a faulty caller could put a write between another
  method's read and its write. That matters only while the other segment is still running, and then a secret for each branch proves descent.
- **Amplification.** A refused call's failure went to the tree's root, which the caller chose. It now goes back to the caller, and only a
  participant passes a failure on.
- **A peer that never acknowledges** could grow a backlog without end by provoking aborts, or even bare acknowledgements. A jammed stream now
  takes nothing but commits, and one acknowledgement for each that it gets. With none at all, two jammed healthy ledgers would deadlock.
- **A batch that could not be decoded** stopped its stream, and the receiver then changed leader for ever. It is now consumed and ignored.

We did not bind a digest of the tree into each vote. A faulty ledger that calls b first with other signers or a shorter lease could make the
same call from a tree of its own, so the digest would cost a hash for each vote and take no power away.

## What the simulator then found

Within twenty minutes of landing, the simulator's faulty ledger and small budgets found five faults in this design's first version. A segment
that waited for its turn could be woken twice, and ran twice. A padded header was kept in every checkpoint. A joined result need not be JSON.
A call could come after its lease was over, and hold for good. The review of waiters always began with the oldest, and starved the rest. A test
of ours found a sixth: the write that broke a quota was not charged to it, so failed trees kept 3.6 MB under a cap of 1 MiB.

## Cost

The standard mix at 3,000 deals a second for 60 s, alternating with 84d74fa on one 32-core machine, before any work on speed: 6.74 and 6.71
CPU-ms a deal at 5e23451, against 6.36 and 5.79. That is 11% more in the mean, and follows the number of blocks, which pacing raised from 55
and 43 a second to 62 and 67. p99 was 230 and 202 ms against 308 and 362. No deal was refused.

A third run of *each* commit failed its audit with half a million violations. We suspected a step of that machine's wall clock, since the
audit compares the ledgers' times with the driver's monotonic one. Stepping a machine's clock by 20 s during a run gave the same kinds of violation
in like proportions. We did not observe the step itself. `bench` now watches for one, and says so first.
