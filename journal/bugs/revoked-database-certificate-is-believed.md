# A connector believed a database whose certificate was revoked

**Found by** a tester of 356aa418. With `PGSSLCRL` set, psql refused a server, and the connector booked a sale on its word.

**Cause.** The driver reads no list of revocations.

**Fix.** `internal/pgsetup` reads the lists where psql does, at each connection of a connector or a mirror that checks its server. Every authority in the chain
needs a list that is in force. A list that is named and missing refuses the server, where psql would go on. A first version used Go's current parser, and the script
passed only because that refuses the lists of version 1 that `openssl ca` writes.

**Cost.** A program that has an expired list now stops connecting, as psql does.

**Test.** `TestARevokedServerIsRefusedWhereverPsqlWouldFindTheList`, and `tools/faults/revoked-database-certificate-is-believed.sh`.
