# A statement that met a restore ended as unauthorized

**Found by** a model that tested the command line.

**How it showed.** A ledger was restored within a minute of a statement's start. The statement ended as `unauthorized`, with "has not given that head".

**Cause.** The clients checked a head against the ledger's history only when it was old enough to renew. Until then they passed on the validators' denial of the lost head.

**Fix.** After a denial, both clients get a new head and look for the old one's block. If it is gone, the statement ends with `foreign_cursor`.

A model that tested this fix found that it missed a restored ledger which was still lower than the head. Validators then say that they are catching up,
and the statement ended as `unavailable`. The clients now make the same check before they end in that way.

**Tests.** `TestAStatementWhoseHeadIsAboveARestoredLedgerEndsAsForeign` and `TestAStatementWhoseFreshHeadIsLostEndsAsForeign` in `client`, and two in the TypeScript client's `restore.test.ts`.

**Cost.** A statement that is denied or gets no answer makes one more query. If its ledger is down, it ends later by that query's wait,
which is 10 s in Go and 30 s in TypeScript.
