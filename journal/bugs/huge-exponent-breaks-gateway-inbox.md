# A draft with 1e999 made a gateway's inbox unreadable for some programs

**Found by** a model that tested the fixes to inboxes.

**How it showed.** A Go program that decoded the reply into maps failed on the whole of it.

**Cause.** A draft's arguments were left out for a number's length, but not for its size.

**Fix.** They are also left out if a number does not fit a 64-bit float.

**Test.** `TestArgumentsThatWouldBreakAReaderAreLeftOut` in `internal/ops/view`.
