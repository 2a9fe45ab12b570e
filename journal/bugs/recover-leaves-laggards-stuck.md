# `recover` left a folder that could not catch up as it was

**Found by** a tester of e06120f6.

**How it showed.** A validator that had been down for long, or that had been started once without its state, "has all its data". `recover` exited with 0, and the ledger stayed down.

**Cause.** Any state that opened counted, even that of block 0.

**Fix.** A folder is left alone only if its state has been read through, is the one that was taken, and reaches the last checkpoint by its own log. Any other gets the
rebuilt state, and keeps its votes unless a cut has ended them. `recover` fails for a validator that would refuse to start, such as one that has signed a cut.

**Cost.** The old state stays in `replaced/`.

**Test.** `TestAFolderThatCannotReachTheLedgerIsFilled`, on both engines.
