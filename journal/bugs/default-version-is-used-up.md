# `propose contract` chose a version number that the ledger would refuse

**Found by** a model that read the fixes to governance.

**How it showed.** After version 3 of a Starlark contract had been called off, the next source was proposed as version 3. Five validators approved it, and `enact` was rejected.

**Cause.** The default was one more than the running version, and a source needs a number that has never been enacted.

**Fix.** An inspection has each contract's highest enacted version, and a source gets the next. A built-in version keeps its default, since it may be enacted again.

**Test.** `TestDescribeAndReviewShowWhatALedgerRuns` in `cli`.
