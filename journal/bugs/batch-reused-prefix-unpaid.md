# Lines counted as paid by other lines' payments

**Found by** a model that checked the known issues, and a model that tested the clients (`batch-equal-line-removed`).

**How it showed.** April's payroll under March's `--id-prefix` exited with 0, and its equal lines were not paid. So did the unpaid one of two equal lines, once the
paid one had been removed. A corrected amount was a second payment.

**Cause.** A made id depends only on the prefix and on what the line says, and nothing tied a prefix to one file or to one run.

**Fix.** Before it sends anything, a run uses up the id `PREFIX-batch-begun` with a call that is always rejected, and whose arguments are a digest of the
file's made ids. Once final outcomes have been reported it uses up `PREFIX-batch-ended`. Another file, or a run after the end, is refused unless the user gives
`--reuse-prefix`. If there is no mark, every line is looked up, since an earlier release left none. The ids themselves have not changed.

**Test.** `testANameBelongsToOneRun` in `cli`. `testKillingABatch` shows that a killed run needs no flag.

**Other designs.** Refusing whenever some line has been decided needs a flag after every kill, so users would always give it, and it misses a file
whose only paid line was corrected. A digest of the file in each id pays everything again after any edit. A record on disk is not there on another machine.

**Cost.** Two rejected calls in the history of each submitter on each ledger, and one query for each 256 lines of a first run. A file that differs in
its submitter shares no ids with the first, and is not noticed.
