# One split line stops the second run of a file that a cut has lost

**Found by** a tester of [the fix for lost runs](barred-mark-stops-lost-batch.md).

**How it shows.** A cut loses a run with its marks, and a peer had applied one of its deals. The second run exits with 2, and advises a new prefix. A barred line does the same. `--reuse-prefix` finishes the file, and pays nothing twice.

**Cause.** With no mark, `checkUnsent` takes any line with a status for one that an earlier release has sent.

**Fix.** Under [names](../batch-names.md), a line's id no longer depends on any flag, so a run with no mark can go on, and the split line is reported as split. Only the ids of earlier releases are still sought, and a split or barred one does not stop the run.

**Test.** `tools/faults/split-line-stops-lost-batch.sh`, and the search in `internal/ops/batch`, which demands that every file can be finished.
