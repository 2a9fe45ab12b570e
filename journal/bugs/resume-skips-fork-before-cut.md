# After a put-back and a cut, readers were told to resume above the fork

Found by a tester of f8f3e02b. The code was the same in 356aa418. It is fixed for mirrors, and in part for other readers.

**How it showed.** A mirror and a reader of events kept a lost payment, and never got one that the restored ledger had confirmed.

**Cause.** The place to resume was the cut's height. A ledger that is put back forks below that, and the cut does not say where.

**Fix.** A marked cursor whose block is missing below a later cut is now told to resume from the first block, in both SDKs and the gateway.
A Go reader of changes, and so a mirror, knows the time of its last block. The fork was made after all the lost blocks, so the reader goes
back to just before the first kept block that is later. That relies on the clocks, and does not see a rival history that ran at the same time.

**What is left.** A stored cursor above the cut has one mark and no time, which cannot show where the histories parted. Resuming from the
first block after every cut would be sound, but readers would undo history that may have been pruned. The cure is a cursor that carries its
block's time, which earlier clients could not parse, or a cut that names where its ledger was last started.

**Tests.** `TestACursorWhoseBlockAKeptForkLacksResumesFromTheFirstBlock`, `TestAReaderOfChangesResumesBeforeTheKeptBlocksThatAreLaterThanItsOwn`.
The fault script of this name passes with `LONGER=1`, and is otherwise expected to fail, for its reader of events alone.
