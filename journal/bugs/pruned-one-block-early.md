# A cursor was called pruned although nothing after it was

**Found by** a model that followed a ledger which prunes its history.

**How it showed.** `history --from` a cursor at the end of block 41 said `pruned`, and that history now begins at height 42. A follower stopped there, with nothing missing.
`events` and `statement` did the same.

**Cause.** A cursor names the block that it has passed, so that validators can check its mark. Those that had pruned that block said so, and the SDKs took it for a gap.

**Fix.** If a quorum says that history begins with the very next block, both SDKs go on from there as from a cursor with no mark, which is still checked against the ledger's cuts.
A statement does so for any cursor in that block, since the postings' links show whether one is missing. A cursor of events in the middle of the block is still `pruned`, because more may have followed it there.

| option | why not |
| --- | --- |
| a validator passes over the mark of a block that it lacks | the client would not know, and it compares only unmarked cursors with the cuts. A cursor from a lost block could pass |
| keep the header of the last pruned block | stored data has none, and the archive prunes whole files |

**Tests.** `TestACursorAtTheEndOfTheLastPrunedBlockMissesNothing` in `client`, and `pruned.test.ts`.

**Cost.** Such a cursor's mark is not checked, since its block is gone.
