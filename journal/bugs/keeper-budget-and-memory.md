# A keeper lent history with no budget, and kept its erased keys in memory

**Found by** a model that reviewed the block path.

**How it showed.** Both were read in the code. A search of a running keeper's memory then found five copies of its node key and two of its BLS key.

**Cause.** The keeper's server is outside the mesh, where the budgets are. Erasing covered only the files.

**Fix.** Each seat has the same budget with a keeper as with a validator, and two questions at a time. `calltree validator` starts itself afresh in
the same process once the files are erased, since overwriting the keys would miss the copies that the libraries and the collector have. The same
search then found none.

**Test.** `TestAKeeperLendsToEachSeatWithinABudget`. `TestKeysAreErasedOnlyOnceARecordNamesThem` checks when it starts afresh,
and `TestALedgerJoinsAndValidatorsChangeUnderLoad` runs that for real.

**Cost and limits.** A devnet's validators do not start afresh.
