# After a cut, one barred line stopped a whole file

**Found by** a tester, who gave `recover` a member's receipts and then ran the batch again, as the runbook says.

**How it showed.** `batch` said that the method "cannot take this call", sent nothing, and exited with 2, for good.

**Cause.** The check rehearses the first line of each shape. A ledger turns a withdrawn or barred call away before it has a contract version, which the check took for a malformed line.

**Fix.** Such a rehearsal shows nothing, so the next lines of its shape stand in, twice as many each time. A shape whose lines are all withdrawn passes, since none can run.

**Cost.** Up to twice as many rehearsals as the shape has leading withdrawn lines.

**Tests.** `TestAFileIsRunAgainAfterACutThatBarsItsRejections`, and `tools/faults/barred-line-stops-batch.sh`.
