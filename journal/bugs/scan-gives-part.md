# A scan gave a part of its records, or stale ones, in silence

**Found by** a model that looked for notes in the manual that stood in for a wrong result. The last two cases came from reading the code for more of the kind.

**How it showed.** A Starlark `scan` with no limit stopped at 100 records, so 200 were lent under a cap of 120. A Go loop that moved money to a later record was then shown that
record as it had been, and put the old amount back. A Go scan passed over the record whose key is empty, and `ScanUpTo` with a negative limit gave nothing.

**Cause.** A default limit, pages that were fetched ahead and never dropped, and a start "after" the empty key.

**Fix.** In format 5, [a scan is whole](../whole-answers.md#scans).

**Tests.** `whole_answers_test.go` in `internal/ledger`, and `TestALoopSeesEachRecordAsItIsWhenItGetsThere` in `contracttest`.
