# After a put-back and a cut, readers were told to resume above the fork

Found by a tester of f8f3e02b. The code was the same in 356aa418.

**How it showed.** A mirror and a reader of events kept a lost payment, and never got one that the restored ledger had confirmed.

**Cause.** The place to resume was the cut's height. A ledger that is put back forks below that, and the cut does not say where.

**Fix.** A marked cursor whose block is missing below a later cut is now told to resume from the first block, in both SDKs and the gateway.
A Go reader of changes, and so a mirror, knows the time of its last block. The fork was made after all the lost blocks, so the reader goes
back to just before the first kept block that is later. That relies on the clocks, and does not see a rival history that ran at the same time.

That left a stored cursor above the cut, which has one mark and no time. So the cut now names the height at which the histories parted. `recover` takes it
from the [sources that it leaves out](mirror-keeps-fork-that-cut-gave-up.md), or from the time of the lost block that has stopped the validator. It is in the cut's
nonce, because earlier programs refuse a header with a new field. A cursor with a ladder of marks would need nothing of the operators, but earlier programs could
not parse it. Resuming from the first block after every cut would have readers undo history that may have been pruned.

**Cost.** After a put-back, readers redo up to 5 s of blocks that had not been lost, and a height with no mark from after the parting is refused.

**What is left.** If the cut's drafter has no trace of the other history, the cut is the very one that a plain loss would give. A reader of events above it
then keeps what it had read below it.

**Tests.** `TestACursorWhoseBlockAKeptForkLacksResumesFromTheFirstBlock`, `TestAReaderOfChangesResumesBeforeTheKeptBlocksThatAreLaterThanItsOwn`,
`TestACutSaysWhereTheHistoryThatItGivesUpHadParted`, and the fault script of this name. A part of the third is expected to fail.
