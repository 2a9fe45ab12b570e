# A cursor in an empty block survived a restore

**Found by** a model that tested the clients.

**How it showed.** Books that were closed by a date on an idle ledger got a cursor whose mark was all zeros. After a restore that lost one payment,
`statement --from` and `events --from` took it and exited with 0, so the books kept the lost payment and missed a new one.

**Cause.** A mark was the start of the block's leaf root, and every empty block has a root of zeros.

**Fix.** An empty block is marked by its state digest, which covers all the blocks before it. Validators and both SDKs use the one rule.

**Test.** `TestACursorInAnEmptyBlockBelongsToOneHistory` in `client`, and `leaves.test.ts` in the TypeScript SDK.

**Cost.** A stored mark of zeros says nothing about its history, so nothing can be checked. It is still accepted for any empty block, as a cursor with no mark is,
because refusing it would stop every program that has stored one. Earlier validators, and `statement` in earlier SDKs, call a new mark of an empty block foreign.

**The same cause.** A model that tested the fixes found that the cursor which ends a quiet stream fitted any other ledger (`quiet-stream-cursor-fits-any-ledger`).
The same fix covers it.
