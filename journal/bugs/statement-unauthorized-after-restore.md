# A statement that met a restore ended as unauthorized

**Found by** a model that tested the command line.

**How it showed.** A ledger was restored within a minute of a statement's start. The statement ended as `unauthorized`, with "has not given that head".

**Cause.** The clients checked a head against the ledger's history only when it was old enough to renew. Until then they passed on the validators' denial of the lost head.

**Fix.** After a denial, both clients get a new head and look for the old one's block. If it is gone, the statement ends with `foreign_cursor`.

**Tests.** `TestAStatementWhoseFreshHeadIsLostEndsAsForeign` in `client`, and one in the TypeScript client's `restore.test.ts`.

**Cost.** A statement that is denied makes one more query.
