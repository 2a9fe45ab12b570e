# What the consortium simulator found

In format 1 it found nothing in the ledger or in the Simplex replica. [Its own journal](../simulator.md) shows what it can catch.

It raised three false alarms. Each time the check or a stand-in was corrected, and no seed or limit was changed. The
seeds belong to earlier versions of the generator.

| seed | alarm | cause | change |
| --- | --- | --- | --- |
| 4439 | a shared lock was held 1,005 ms past its deadline and grace | After a stamp from a faster clock, logical time stands still for up to the lead's slack of 1 s, by design. The check had allowed a round 1,000 ms for everything. | It allows that slack and one sweep: 1,050 ms. |
| 2277, 5838, 12153 | a root was not suspected 7 s after a one-way cut | Acknowledgements of batches from before the cut arrived seconds later by the direction that worked, and rightly began the wait again. | The wait counts from the last acknowledgement. |
| 663, 1284 | a replica asked for blocks for ever | It was four epochs behind, and only two of the peers that it knew were left, too few to prove that the blocks were gone. A real validator gives up on an old epoch by a timer. The stand-in did so only while a block was wanted. | The stand-in has the timer too. |

A second reader checked these three changes, and made two of them stricter: see [assumptions](../assumptions.md).

## With the faulty ledger and the meter

These were found in the first version of format 2, before any release.

| what happened | cause |
| --- | --- |
| With a small budget, a segment ran twice, sent its forward twice, or made its ledger panic. | A second result woke a segment that was already waiting in its lane. No faulty ledger was needed. |
| A faulty ledger's 600 KiB header stayed in every checkpoint. | The latest certificate of each peer is kept, and its size had no bound. |
| A call committed with a result that was not JSON. | The faulty ledger answered a forwarded call with `{"a":{}`, and only the outer braces were checked before the fields were joined. |
| A shared lock outlived its lease. | The lease had ended while the tree held nothing shared, so the horizon stayed, and a later call was still taken. |
| A ledger never fell idle after an expulsion. | A tree that has voted and holds nothing was not listed, so nobody could settle it. It is now listed with no key. |

The checks allow three things that the simulator has seen.

- An id can be called too old while its root's clocks are far ahead, and run once they are put right. It still runs at
  most once. The worlds with such a jump use ids without a date.
- A very small budget also delays the review of waits, so the check that nothing waits behind a suspected root runs only
  under the default budget.
- A ledger whose clocks are many seconds behind leaves stamped batches unconsumed, decisions included. The timing checks
  count that link as cut, in the worlds with wild clocks only.

Nine alarms were false. The stand-in verifier accepted a handover with a padded key, which the real one refuses.
The stand-in proposer put more padded deliveries in a block than an engine takes. A refusal behind the faulty ledger's
tree named the refusing ledger, whose other peer was late; the check now reads the refusal's details. The audit,
which also settles trees, stopped before a stalled ledger had enacted its expulsion. A ledger's time rightly stood still
when its clocks came back to within two seconds of it. Two freezes at once sent clocks back, and the check of suspicion
did not allow for the time that stood still until they had caught up. And a call of the faulty ledger's wrote a key that a later-arriving
one had read, which is the same as running the reader first. The check of caps counted the rows of trees that hold nothing.
The check of seniority dated a queued call by its first run.
