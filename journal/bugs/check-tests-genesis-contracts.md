# `validator check` tested the contracts of the genesis

**Found by** a model that was fixing [other faults of that command](check-passes-what-cannot-start.md).

**How it showed.** It passed a binary that lacked the active version of a contract, and refused one that had rightly dropped the first.

**Cause.** It never opened the ledger.

**Fix.** It opens the last checkpoint's ledger without changing it, as a start would, and tries the scheduled versions too. With no state, a later version
will do for the genesis's, since the validator then asks for a snapshot.

**Test.** `TestCheckWantsTheContractsThatAreActiveOrScheduled`.

**Limits.** It does not execute the blocks after the checkpoint, as `verify-backup` does. While a validator runs on the folder, it says that it has not checked these.
