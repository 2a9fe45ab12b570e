# A counterparty's long text stopped a mirror for good

**Cause.** A B-tree index of the owner's refuses a value of over 2,700 bytes, and the mirror leaves nothing out.

**Fix.** After a refusal the mirror finds the row by halving under savepoints, and stores it in a child table. PostgreSQL's children inherit
no index, and queries of the parent read them. Storing a null in place of the value was considered, but would make queries wrong.

**Limit.** The owner's constraints and triggers still stop the mirror, since getting round them would be wrong too.

**Test.** `TestOutsideWhatAnIndexCannotHoldIsStoredAllTheSame`, and `tools/faults/counterparty-stops-indexed-mirror.sh`.
