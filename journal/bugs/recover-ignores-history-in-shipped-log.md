# `recover` lost history that the shipped log could make again

**Found by** a tester of 2df453c6.

**How it showed.** Every validator lost only `archive/`. The history did not come back, though it did if they lost their whole folders.

**Cause.** `recover` began from the newest checkpoint, and so executed none of the blocks before it.

**Fix.** If history is missing above the oldest checkpoint that agrees, it begins from that one.

**Cost.** Those blocks are executed once more.

**Test.** `TestHistoryThatNoFolderHasIsMadeAgainFromTheShippedLog`, and `tools/faults/recover-ignores-history-in-shipped-log.sh`.
