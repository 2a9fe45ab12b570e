# A mirror hung when its database's machine vanished

**Found by** an independent tester.

**How it showed.** After a failover in which the primary's packets were dropped, the mirror stored nothing more, and its last line said that it was up to date.

**Cause.** Neither a statement nor a connection had a time limit.

**Fix.** The mirror has the connector's limits, which are now in `internal/pgsetup`. Removing a cut's rows from large tables may take longer than any fixed
limit, so each silence doubles the limit for a day. TCP's own timeouts would miss a pooler that is alive while its server is not.

**Test.** `TestOutsideAMirrorOutlastsSilentServers`, and `tools/faults/silent-failover-stops-mirror.sh`.
