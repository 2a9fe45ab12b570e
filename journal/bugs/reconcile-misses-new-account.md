# The example `reconcile.py` missed payments into a new account

**Found by** a model that tested the clients.

**How it showed.** An account that was opened and paid between two runs was never booked, and its payments were reported as missing for good.

**Cause.** Every account that the program had not seen was opened at its present balance.

**Fix.** That is done only in the first run. The program stores the height of each listing, and opens a later account from the listing before.

**Test.** `TestPythonPaysAFileOnceAndThePayeeReconcilesDespiteFaults` in `examples`.
