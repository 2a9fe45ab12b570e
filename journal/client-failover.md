# A client that trusts no single validator

## The problem

A client needs one validator to carry its call and bring back the certified outcome, and two of the seven may be dead,
frozen or lying. The worst lie is a quiet one: a validator that takes a call, sends heartbeats and does nothing looks
just like an honest one whose tree is waiting for a lock.

## Options

Only the last was built. The others were ruled out by reasoning, not by measurement.

| option | why not |
| --- | --- |
| send every call to three validators | always reaches an honest one, but triples the door's work on every deal to guard against a rare case |
| have the validator acknowledge that a call is ordered | a liar acknowledges too |
| certify "started" in a leaf | one more leaf and proof for every deal |
| time out by the latency that the client sees | a liar can stretch that a little at a time |
| send to one; send overdue calls to another; judge afterwards | chosen |

An outcome carries the root's certified times for the start and the decision. What the client waited, less that, was
spent outside the tree, and needs no agreement between clocks. If that exceeds half a second for a call that had to be
sent elsewhere, the first validator is avoided. The same certified durations set the timeout, so it adapts to slow links
and no validator can move it. A wrong suspicion costs one hop, because every validator forwards to the leader.

A frozen process is caught sooner, by heartbeats. Silence is counted in the client's own sweeps, so that its own stalls
are not blamed on others. With each ledger's leader frozen in turn (`bench --name pause-leaders --rate 1000 --duration
40s`, 10 cores of a busy machine), commits paused for 492 to 656 ms on the four ledgers that clients call, and for 528 and
562 ms on the two that they do not. So moving the client adds little to the change of leader.

## Overload is met before signing

A signed attempt can run at any time, since a liar may keep it, so it must be followed to a certified end. A validator's
"busy" therefore cannot become the caller's "overloaded". Instead each submitter has a window of undecided attempts,
which "busy" narrows, and calls past it are refused unsigned. The window starts wide open, because a client that is
given 5,000 calls at once must not refuse them on a guess. The price is the first second of a sudden overload, whose
calls are all signed: at 24,000 a second on a network carrying about 5,000, some of those took 8.8 s.

## History needs three witnesses

A proof shows that an event happened, not that none was left out. Numbering each member's events inside the ledger would
prove it, but costs state and work on every deal. Instead three validators vouch for each stretch. The first version asked all seven
for a page, moved its cursor to the third-highest point that they reached, and took the union. That is now the fallback for
[a cheaper way](api-and-sdk.md#followers-of-history).

## What went wrong

- **Two censors passed a call back and forth for ever.** An overdue call went to "the next seat, or else the current
  one". With censors in seats 0 and 1 it never reached seat 2, and nobody was blamed, since blame waits for an outcome.
  The test with two faulty validators hung. A call now avoids every seat that has sat on it.
- **A restarting ledger was hammered.** Each seat was dialled ten times a second and sent the whole backlog before it
  could say that it was not ready: 0.46 cores for 5,000 waiting calls, counting both ends. Sending only after a greeting,
  and backing off, made that 0.09.
- **An outage left all seven avoided**, for up to a minute, so a censor met just afterwards could not be left. When a
  quorum is avoided and the ledger then proves something, all are forgiven.
- **Closing a connection left sockets open**, since `net/http` closes only those that it knows to be idle. The tests of the
  command line found hundreds. Sockets are now tied to the connection's own context.

## What the Go client does, at 314880b

| the validator | the client |
| --- | --- |
| hangs up, or sends a false proof | moves on at once, and avoids it for 2 s, doubling to a minute |
| says nothing for 350 ms while it owes an answer | the same. False alarms lengthen this, up to about 3 s |
| leads, and says nothing for 125 ms | asks the next seat who leads, and moves as soon as that names another |
| leaves a request unanswered for 1 s, plus twice what trees usually take | sends it to another as well, and avoids the first if the certified times show that it was to blame |
| declines a request as invalid or unauthorized | asks others, and believes three that give the same code |
| shows a refusal that would end a call whose id you chose | has the ledger repeat it with a nonce, since a later attempt may have committed |
| answers a dry run with the outcome of an earlier one | passes over it, since it lacks this run's nonce |
| says busy | sends the same attempt again before any newer one of its submitter, and narrows that submitter's window of undecided calls |
| says that it is busy because its own disk is nearly full | sends the attempt to another at once, avoids it for 2 s, doubling to a minute, and leaves the window alone |

Calls go in the order in which their patience ends. If there are more than can be sent in time, or their number has grown for two seconds, the newest go first, so that those which
get through are on time. Each member's queries wait in the same way. A ledger that has been away for 5 s is sent its backlog at 1.5 times the rate of new calls,
or at 1,000 a second if that is more.

Retries that need an `unavailable` ledger also wait. One of them is sent every 100 ms, to find out whether that ledger is back. When it is, the
rest are released oldest first, at half the rate of new calls. If new calls are few, about 128 retries are kept undecided.
