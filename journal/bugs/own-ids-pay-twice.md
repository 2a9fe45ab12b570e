# A file with ids of its own was paid twice, with no fault

**Found by** a tester of b4049aa6.

**How it showed.** A file was paid with `--as x,y`, and sent again with `--as y,x`, or with a `--method` of another ledger. The second run paid every line again, and exited with 0. So did `--reuse-prefix`.

**Cause.** An id belongs to one root and its first signer, and only made ids had marks.

**Fix.** Every file has a [name](../batch-names.md), which fixes both. `--reuse-prefix` is gone.

**Tests.** `testNoFlagMovesAFile` in `cli`, and `tools/faults/own-ids-pay-twice.sh`.
