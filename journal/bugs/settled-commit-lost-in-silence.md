# A root lost a settled commit, and nobody named it

**Found by** a model that tested real processes.

**How it showed.** A participant settled a tree as a commit, and the root's own commit came later. The root then lost the deal in a cut, and had no record of
it.

**Cause.** The tree had left before the commit came, so no record was made, and a confirmed settlement was no longer reported.

**Fix.** A settlement keeps the tree's signers and id, and the root's commit is recorded like any other.

**Cost.** A few bytes for each settlement.

**Tests.** `TestASettledCommitIsNamedAfterItsRootHadConfirmedIt`.
