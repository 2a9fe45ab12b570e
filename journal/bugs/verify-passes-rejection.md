# `verify` exited with 0 for a rejection

**How it showed.** A script that released goods on `verify sale.receipt` would have done so for a sale that was rejected, or only rehearsed.

**Cause.** With no terms, the exit code said only that the receipts were genuine.

**Fix.** It is 0 only if every call in the file has committed. A refusal or a dry run is excused by a commit of the same id. A rejection is not: the first fix excused that too, so a second payment under a used id passed beside the first.
`--any-outcome` is for exports of history.

**Test.** `testVerifyExitsByTheOutcome` in `cli`. **Cost.** A job that verifies an export needs the flag.
