# A file that a cut had lost was refused as a run which has ended

**Found by** a tester, who gave `recover` a member's receipts and then ran the batch again, as the runbook says.

**How it showed.** No line was paid, and `batch` exited with 2: the prefix belonged to a run which had ended "too long ago".

**Cause.** A prefix's marks are rejected calls, so the receipts bar them. The mark of the end then outlives the outcomes that it speaks of, and has no intent, like that of an old id.
A file with two roots was refused likewise, with or without receipts, by the mark on the ledger that had not been cut.

**Fix.** A run that has ended goes on if some line has no final outcome, on a ledger where the mark of the end is missing or barred. Both marks are first shown to be this file's.
The lines keep their ids, so none commits twice. Once all have outcomes, the prefix is refused again.

**Cost.** Such a run asks for the status of its lines first. Since files have [names](../batch-names.md), it asks about every line, also those with ids of their own, and on every root.

**Tests.** `TestAFileIsRunAgainAfterACutThatBarsItsRejections`, and `tools/faults/barred-mark-stops-lost-batch.sh`.
