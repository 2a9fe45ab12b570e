# `verify` passed a lost receipt in silence once its height was pruned

**Found by** a tester, with `tools/faults/pruned-put-back-passes-lost-receipt.sh`.

**How it showed.** A ledger with no backup was put back, ran on until it had pruned the lost heights, and was restarted. `verify` of a lost payment's receipt said nothing.

**Cause.** A validator with no block to compare found no contradiction, and the client counted that as agreement.

**Fix.** A validator says on request that it could not compare, after looking in its storage too. Unless f + 1 have the block, `Client.Show` fails with `pruned`, and so do `verify` and
the gateway. At first `verify` only printed a note, and the gateway passed the receipt.

**Cost.** A genuine old receipt of a ledger that prunes is in the same state. It passes with `--trust`, or once a handover has given it an anchor, which proves its place in the history.

**Followers.** `events --follow` and `changes --follow` read blocks that no session sees, so a ledger that had lost those was never shown them. A reader whose place the ledger lacks now
shows the last certificate that bore out its reading. One that is started from a cursor has no certificate, and only reports a foreign cursor.

**Tests.** `TestAClientIsToldThatAPrunedBlockCannotBeCompared`, `TestABlockThatHasMovedToStorageIsCompared` and `TestAFollowerShowsALedgerTheBlocksThatItHasLost`.
