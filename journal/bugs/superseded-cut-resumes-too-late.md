# After rival cuts were superseded, readers kept lost payments

**Found by** a tester of 2df453c6.

**How it showed.** A member had accepted one of two rivals, and the ledger went on from the other. `accept` dated the loss from the third cut, and a lost cursor was told to resume there.

**Cause.** A cursor has only its cut's number, which both rivals had.

**Fix.** A `Trust` and its checkpoint keep each accepted cut that a rival displaces, and a cursor of that number resumes at the lower of the two. `accept` dates the loss from where the two lineages part.

**Cost.** A `Trust` that never followed the superseded rival cannot tell how far back that went. It sends a lost or unmarked cursor of that number back to the first block.

**Test.** `TestABoundAtAHeightThatWasUsedTwiceIsRefused`, `cut.test.ts`, and `tools/faults/superseded-cut-resumes-too-late.sh`.
