# A batch that was run again erased the record of a rejection

**How it showed.** A run during an outage replaced the `--csv` file with one of `not_sent` lines. After the cut, `accept` barred nothing,
and a line that had been rejected, and paid under another id, was paid again.

**Fix.** A report with a rejection is set aside until a later one repeats it, and `accept` reads those too.

**Test.** `tools/faults/rerun-erases-rejection-before-cut.sh`, and `TestARejectionIsKeptUntilALaterReportRepeatsIt`.
