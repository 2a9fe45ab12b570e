# The examples in Python failed after a cut

**Found by** a tester.

**How it showed.** `reconcile.py` failed for good on a new account, and said to undo blocks that stand. `pay.py` ended with a traceback at a split payment.

**Cause.** The first kept a bare height, which a cut makes ambiguous. The second did not know the gateway's status for a split.

**Fix.** `reconcile.py` keeps a cursor. `pay.py` reports a split as an outcome, and says not to pay it again.

**Cost.** One more read in each run. Books that hold a height from after a cut must be opened afresh.

**Test.** `TestPythonOpensANewAccountAfterACut` and `TestPythonReportsASplitPaymentAndGoesOn`.
