# A `Forward` from a deep stack stalled its ledger

**Found by** a model that tested Go contracts.

**How it showed.** A method that forwarded from beneath 100,000 frames took 16 s, in which its ledger made no block.

**Cause.** [The look for a panic](forward-skips-deferred-write.md) fetched the stack 32 frames at a time, and Go walks all the skipped frames for each piece.

**Fix.** The stack is fetched whole, into a buffer that doubles until it fits.

**Tests.** `TestADeepStackIsWalkedOnlyAFewTimes` in `internal/ledger`, and `tools/faults/forward-skips-deferred-write.sh`. A block's result depends on the answer, so
`TestAPanicIsSeenAtAnyDepth` and the tests of `Forward` were also run with the validator's profile, with `-race`, with `-cover`, without inlining and without optimization. All agreed.

**Cost.** Each `Forward` allocates 512 bytes, or up to 32 for each frame of a deep stack.
