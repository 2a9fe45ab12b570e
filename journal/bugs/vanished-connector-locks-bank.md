# A connector that vanished left the bank's own accounts locked

**Found by** a tester of 356aa418, who cut a connector's machine off during a page. Its spare booked nothing for 947 s, and the bank's own deposit waited too.

**Cause.** With a search path, a page was a transaction that took its locks and then waited for the client's `COMMIT`, without limit. Without one, the server
sent the replies before it committed, and could wait for a frozen client there.

**Fix.** The server never waits for a connector between a page's first lock and its commit. One step hands over the orders in a cursor, and locks nothing. One
message then runs them, commits, and only afterwards sends the replies. Timeouts alone would not do: PostgreSQL counts a client as idle only between whole
exchanges, and TCP's limits see only a pooler, and no Unix socket. Audits and `port deploy` do wait for the client, so `internal/pgsetup` opens every transaction of
every program with those limits, at 5 s. The server also ends a page after 5 s, which is then halved, or a single order after 10 s.

That package also stops the connector from naming statements, which PgBouncer before 1.21 cannot carry.

**Cost.** A page takes two round trips, where it took three with a search path and one without.

**Test.** `TestOutsideAFrozenConnectorLeavesNothingLocked` and `TestOutsideAConnectorLeavesNothingInItsSession`. In `tools/faults`,
`vanished-connector-locks-bank.sh`, where the spare now books a sale after 1 s in each of three runs, and `pooled-port-names-statements.sh`.
