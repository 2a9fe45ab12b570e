# What the consortium simulator found

Nothing in the ledger or in the Simplex replica so far. [Its own journal](../simulator.md) shows what it can catch.

It raised three false alarms. Each time the check or a stand-in was corrected, and no seed or limit was changed. The
seeds belong to earlier versions of the generator.

| seed | alarm | cause | change |
| --- | --- | --- | --- |
| 4439 | a shared lock was held 1,005 ms past its deadline and grace | After a stamp from a faster clock, logical time stands still for up to the lead's slack of 1 s, by design. The check had allowed a round 1,000 ms for everything. | It allows that slack and one sweep: 1,050 ms. |
| 2277, 5838, 12153 | a root was not suspected 7 s after a one-way cut | Acknowledgements of batches from before the cut arrived seconds later by the direction that worked, and rightly began the wait again. | The wait counts from the last acknowledgement. |
| 663, 1284 | a replica asked for blocks for ever | It was four epochs behind, and only two of the peers that it knew were left, too few to prove that the blocks were gone. A real validator gives up on an old epoch by a timer. The stand-in did so only while a block was wanted. | The stand-in has the timer too. |

A second reader checked these three changes, and made two of them stricter: see [assumptions](../assumptions.md).
