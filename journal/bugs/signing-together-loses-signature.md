# Two `sign` commands at once lost a signature

**Found by** a model that tested the clients.

**How it showed.** Both exited with 0, and in 9 of 30 drafts the file had only one of the signatures.

**Cause.** The file was read, signed and replaced with no lock. `approve` did the same.

**Fix.** `sign` locks the file's folder from the read to the replacement. `approve`, which may wait for an answer from its user, takes the lock afterwards, and
merges the approvals that the file has by then.

**Test.** `TestFilesThatPassBetweenParties` in `cli`.
