# A batch that was moved to another root was sent again under its prefix

**Found by** a tester of 2ec11019, as a lead.

**How it showed.** A file was paid, and then sent under the same `--id-prefix` with a `--method` of another ledger. It passed the check of its prefix.

**Cause.** A run looked for the prefix's marks only on the roots of its own lines.

**Fixes that were not enough.** A first run asked every other ledger for its submitters' marks. It had to pass over one that was silent, or any outage would have stopped all batches.
It could not tell a ledger that had removed the member from one that never had it, and [an expelled one](expelled-ledger-stops-batches.md) could lie. Testers had the file paid again in each of those ways.

**Fix.** Files have [names](../batch-names.md), which fix their roots. No other ledger is asked. [Ids of separate calls](one-id-pays-on-two-roots.md) still belong to one root.

**Tests.** `TestUnderOneNameNoLineIsPaidTwice` in `cli`, and `batch-moved-while-root-is-down.sh`, `batch-moved-past-refused-key.sh` and `batch-moved-after-cut.sh` in `tools/faults`.
