# `recover` passed a folder that was known to have been rolled back

**Found by** a model that tested the operator's tools.

**How it showed.** A peer had proved the rollback, and the validators had stopped for good. `recover` exited with 0, and then drafted a whole cut.

**Cause.** It never read the note that says so, or that of an unconfirmed restore.

**Fix.** Such a validator cannot go on without a cut, and no cut beside such a folder is whole. A source folder that is in use is an outage, and no longer damage that can be accepted.

**Cost.** None.

**Test.** `TestAFolderInUseIsNoDamageAndOneThatWasRolledBackVouchesForNothing`.
