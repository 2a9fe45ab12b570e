# A batch passed over one of its own roots, and paid a line again

**Found by** a tester of [the fix for expelled ledgers](expelled-ledger-stops-batches.md), which brought it.

**How it showed.** A line was paid on b, which a then expelled. A file with roots on both had that line under another signer, and paid it again under the same prefix.

**Cause.** A root does not list itself among its peers, so a's word alone made b an expelled ledger, whose mark does not count.

**Fix.** No root of the file counts as expelled. Since files have [names](../batch-names.md), a run does not ask who is expelled at all.

**Tests.** `testNoCellMovesALine` in `cli`, and `tools/faults/expelled-root-passed-over.sh`.
