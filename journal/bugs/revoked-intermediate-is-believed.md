# A connector believed a database whose issuing authority was revoked

**Found by** a tester of the fix for revoked certificates.

**How it showed.** `sslrootcert` had the root and the intermediate, and the root's list revoked the intermediate. psql refused the server, and a
connector booked a sale on its word.

**Cause.** Go ends a chain at any certificate in the trusted file, and one clean chain was enough. The same held for a server whose own
certificate was in that file.

**Fix.** Each chain is followed as far up as it leads, and only the whole ones count.

**Cost.** A few more checks of signatures for each connection, if there are lists. The root's list is needed then, as it is for psql.

**Tests.** `TestARevocationCountsWhateverElseIsTrustedOrShown`, and the fault script of this name.
