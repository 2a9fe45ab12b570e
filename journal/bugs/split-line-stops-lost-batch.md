# One split line stops the second run of a file that a cut has lost

**Found by** a tester of [the fix for lost runs](barred-mark-stops-lost-batch.md). It is open.

**How it shows.** A cut loses a run with its marks, and a peer had applied one of its deals. The second run exits with 2, and advises a new prefix. A barred line does the same. `--reuse-prefix` finishes the file, and pays nothing twice.

**Cause.** With no mark, `checkUnsent` takes any line with a status for one that an earlier release has sent.

**Why it is open.** Passing over such lines would end the refusal. But with the mark gone, nothing shows that the file is the same, and a corrected copy of the split line would run again on the peer. We have not tried it.

**Test.** `tools/faults/split-line-stops-lost-batch.sh` is expected to fail.
