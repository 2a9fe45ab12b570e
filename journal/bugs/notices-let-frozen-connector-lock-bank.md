# A frozen connector still locked the bank's accounts if their triggers raised notices

**Found by** a tester of the work after 356aa418. After 42 s the server still waited to write to a stopped connector, and the bank's own deposit timed out.

**Cause.** PostgreSQL sends each notice at once, in the middle of a page. A Unix socket takes only a few hundred, and no timeout ends a write that waits.

**Fix.** A page sets `client_min_messages` to `error` while the bank's code runs. It fires deferred triggers itself, and allows warnings only for the commit.

**Cost.** None was seen. PostgreSQL sends `RAISE INFO` whatever that setting is, so [transactions are sized](slow-database-undoes-its-pages.md) to raise few. One that raises
hundreds all the same still waits, which `tools/faults/one-order-of-many-messages-locks-bank.sh` shows.

**Test.** `TestOutsideTroublesInTheBanksCode/notices`, and `tools/faults/notices-let-frozen-connector-lock-bank.sh`.
