# A short wait for a row made a repaired payment impossible for good

**Found by** a tester of the work after 356aa418. One of the bank's own transactions had the payer's row while a repair ran. The title had moved, and the cash could never follow.

**Cause.** A deal outlasts `busy` because its next attempt has a new id. A repair's try keeps its id, and every outside system stored `busy` under that id for good.

**Fix.** A repair's try is never stored or answered as `busy`. It stays listed and comes again, and the lost orders after it wait.

- In PostgreSQL, a page with such a try is never run carefully, and its one message raises an error before the commit if the row is `busy`. That needs no new `port deploy`.
- A service gets the header `Calltree-Repair`, and the example then stores nothing. A field in the body could have been refused by a strict service of 356aa418.
- A carrier first runs the try's step in `eth_call`, as the port's contract, and sends it only if it would be held or rejected. Deployed contracts cannot be changed.
- Every witness withholds a `busy` that is stored all the same, so that later orders are not rejected for lack of this one's funds.

**Cost.** A try that is busy for good holds up its repair until it is written off. A chain can still store `busy`, if its state changes between the rehearsal and the block.

**Test.** `TestOutsideTroublesInTheBanksCode/repair`, `TestAServiceIsToldWhichTryIsARepairs`, `TestOutsideARepairIsNotSentWhileItWouldBeBusy`,
`TestARepairsTryIsNeverAnsweredAsBusy`, and `tools/faults/busy-row-loses-repaired-payment.sh`.
