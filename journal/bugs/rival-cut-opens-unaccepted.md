# A rival cut was followed by those who had accepted another

**Found by** a tester of e06120f6.

**How it showed.** Two cuts of one epoch were signed. The validators entered one, and a peer and a member accepted the other. The ledger opened, and the member
spent his money twice. Likewise, keys from an old copy drafted the very cut that everyone had accepted before, and a lost payment's receipt still verified.

**Cause.** Cuts were compared by number, and rivals share their number, epoch and validators. A draft depended only on the state.

**Fix.** A draft has a nonce, and takes its ledger to format 6, in which each later header has the cut's digest. Peers, validators' doors and both SDKs compare
it. A client stops once f + 1 validators show it a rival, and then names the receipts that the rival has lost. Fewer would let one liar stop every client with a
cut that was signed and never entered. Nonce and digest are inside `state_digest`, since e06120f6 refuses a header with a new field.

**Cost.** 32 bytes in each header after a cut. Every validator of the ledger needs this release to enter a new cut. After a rival, operators must cut again. A
peer in format 5 still compares numbers.

**Tests.** `TestAPeerHearsOnlyTheCutThatItHasAccepted`, `TestTheDealsAfterARivalCutAreNamedAsSplit`, `TestABlockAfterARivalCutIsNotBelieved`,
`TestNothingRunsForAClientThatHasAcceptedARival`, their counterparts in TypeScript, and `tools/faults/same-cut-twice-loses-payment.sh`.
