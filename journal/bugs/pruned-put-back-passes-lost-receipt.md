# `verify` passed a lost receipt in silence once its height was pruned

**Found by** a tester, with `tools/faults/pruned-put-back-passes-lost-receipt.sh`.

**How it showed.** A ledger with no backup was put back, ran on until it had pruned the lost heights, and was restarted. `verify` of a lost payment's receipt said nothing.

**Cause.** A validator with no block to compare found no contradiction, and the client counted that as agreement.

**Fix.** A validator says on request that it could not compare. `verify` prints a note unless f + 1 have the block. It still exits with 0, since every old receipt of a ledger
that prunes is in the same state.

**Limit.** History in storage is not read for this, since a slow storage would hold up every client's session. The gateway's answer has no place for the note. The guarantees say both.

**Test.** `TestAClientIsToldThatAPrunedBlockCannotBeCompared`.
